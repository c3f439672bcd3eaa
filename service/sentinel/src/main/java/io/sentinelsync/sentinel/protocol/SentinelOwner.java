package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import java.util.Optional;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A cluster as the sentinel names it. One cluster owns a source database, and only that cluster writes its sentinel. */
public record SentinelOwner(long clusterId) {
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{1,16}");

    /** Returns empty if the sentinel is absent, or if its cluster field is absent or damaged. */
    public static Optional<SentinelOwner> readFrom(@Nullable Bytes sentinel) {
        return sentinel != null
                        && RawBson.wrapDocument(sentinel).get(SentinelStore.CLUSTER_FIELD) instanceof BsonString name
                        && NAME.matcher(name.getValue()).matches()
                ? Optional.of(new SentinelOwner(Long.parseUnsignedLong(name.getValue(), 16)))
                : Optional.empty();
    }

    /** Adds this owner's name to the {@code fields} of a bump or a repair, and returns them. */
    public BsonDocument addName(BsonDocument fields) {
        return fields.append(SentinelStore.CLUSTER_FIELD, new BsonString(toString()));
    }

    public boolean isNamedBy(@Nullable Bytes sentinel) {
        return readFrom(sentinel).equals(Optional.of(this));
    }

    /** Returns whether the cluster field of {@code sentinel} satisfies the condition of this owner's bumps. */
    public boolean canBump(Bytes sentinel) {
        BsonValue name = RawBson.wrapDocument(sentinel).get(SentinelStore.CLUSTER_FIELD, BsonNull.VALUE);
        return name.isNull() || name.equals(new BsonString(toString()));
    }

    /**
     * Returns why this cluster must not write {@code sentinel}, or empty if it may.
     *
     * @param latest the epoch record, read after {@code sentinel}
     */
    public Optional<ServiceException> findRefusal(@Nullable Bytes sentinel, SentinelEpoch latest) {
        ParsedSentinel parsed = SentinelDocument.parse(sentinel);
        if (parsed instanceof ParsedSentinel.LaterVersion later) {
            return Optional.of(later.createError());
        }
        Optional<SentinelOwner> owner = readFrom(sentinel);
        // The first release names no owner. A cluster that has never had an epoch cannot have written its sentinel.
        boolean isForeign = owner.isPresent()
                ? !owner.get().equals(this)
                : parsed instanceof SentinelDocument && latest.epoch() == 0;
        if (!isForeign) {
            return Optional.empty();
        }
        return Optional.of(new ServiceException(SentinelError.SOURCE_OWNED, """
                The source database belongs to %s, not to this clusterId=%s. This node writes nothing to it and is \
                not ready. Remedy: if source.uri or source.database is wrong, correct it. If this node has lost its \
                disk, start the other nodes of its cluster. If the owner is gone for good, run `sentinel-sync \
                metadata restore FILE` or `sentinel-sync cluster take-over`.\
                """.formatted(
                        owner.map(other -> "clusterId=" + other).orElse("a cluster of an earlier release"), this)));
    }

    @Override
    public String toString() {
        return Long.toHexString(clusterId);
    }
}
