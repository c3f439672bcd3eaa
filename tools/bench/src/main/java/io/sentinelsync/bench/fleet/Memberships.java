package io.sentinelsync.bench.fleet;

import io.sentinelsync.bench.workload.OwnerScope;
import java.util.List;
import java.util.Optional;

/**
 * The lookup collections through which the rules find a tablet's crews and region. A document's {@code owner} is the
 * tablet, and its {@code target} is the crew or region.
 */
public final class Memberships {
    public static final List<OwnerScope> SCOPES = List.of(OwnerScope.CREW, OwnerScope.REGION);
    public static final String TARGET_FIELD = "target";

    private static final String CREW_COLLECTION = "bench_crew_members";
    private static final String REGION_COLLECTION = "bench_region_members";

    private Memberships() {}

    public static String getCollectionName(OwnerScope scope) {
        return scope == OwnerScope.CREW ? CREW_COLLECTION : REGION_COLLECTION;
    }

    public static Optional<OwnerScope> findScope(String collectionName) {
        return SCOPES.stream()
                .filter(scope -> getCollectionName(scope).equals(collectionName))
                .findFirst();
    }

    /** Returns the ID of one of a tablet's membership documents. Subscription 0 is the one that actions change. */
    public static long getDocumentId(int tablet, int subscriptionIndex) {
        return ((long) subscriptionIndex << Integer.SIZE) | tablet;
    }
}
