package io.sentinelsync.bench.fleet;

import io.sentinelsync.bench.workload.OwnerScope;

/** Packs the identities of documents and owners into longs, for primitive collections. */
public final class Keys {
    private static final int COLLECTION_BITS = 8;
    private static final OwnerScope[] SCOPES = OwnerScope.values();

    private Keys() {}

    public static long createDocumentKey(int collection, long id) {
        return (id << COLLECTION_BITS) | collection;
    }

    public static int getCollection(long documentKey) {
        return (int) (documentKey & ((1 << COLLECTION_BITS) - 1));
    }

    public static long getDocumentId(long documentKey) {
        return documentKey >>> COLLECTION_BITS;
    }

    @SuppressWarnings("EnumOrdinal") // Owner keys are never stored.
    public static long createOwnerKey(OwnerScope scope, int owner) {
        return ((long) scope.ordinal() << Integer.SIZE) | owner;
    }

    public static OwnerScope getScope(long ownerKey) {
        return SCOPES[(int) (ownerKey >>> Integer.SIZE)];
    }

    public static int getOwner(long ownerKey) {
        return (int) ownerKey;
    }

    public static String formatOwnerKey(long ownerKey) {
        return "%s[%d]".formatted(getScope(ownerKey).getFormatName(), getOwner(ownerKey));
    }
}
