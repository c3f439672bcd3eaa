package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcError;

/**
 * A set of stored formats, wire formats and RPC methods. A release supports every level up to {@link #LATEST}. The
 * cluster's level never decreases, and every node of the cluster supports it.
 *
 * <p>A writer uses a format only if {@link MetadataView#isEnabled} returns true for the format's level. A reader
 * accepts every format that it knows without checking the level, because its copy of the metadata can be older than the
 * writer's. For the same reason, a replicated state machine must not read the level while it applies an entry.
 */
public record FeatureLevel(@JsonValue int value) {
    /** Version 1 of every format. Metadata without a level has this one. */
    public static final FeatureLevel LEVEL_1 = new FeatureLevel(1);

    public static final FeatureLevel LEVEL_5 = new FeatureLevel(5);

    public static final FeatureLevel LEVEL_6 = new FeatureLevel(6);

    public static final FeatureLevel LEVEL_7 = new FeatureLevel(7);

    /**
     * The lowest level at which this release runs its services. Formats up to this level need no check before they are written. Data of
     * lower levels still opens, and a starting node raises the level of such metadata.
     */
    public static final FeatureLevel MINIMUM = new FeatureLevel(Rpc.MINIMUM_FEATURE_LEVEL);

    /** The highest level that this release supports. */
    public static final FeatureLevel LATEST = new FeatureLevel(Rpc.SUPPORTED_FEATURE_LEVEL);

    public static final MetadataKey<FeatureLevel> KEY = new MetadataKey<>("feature-level", FeatureLevel.class);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public FeatureLevel {}

    public boolean isAtLeast(FeatureLevel other) {
        return value >= other.value;
    }

    /** Returns this level if this release supports it. */
    FeatureLevel checkSupported() {
        if (!LATEST.isAtLeast(this)) {
            throw new ServiceException(RpcError.FEATURE_LEVEL_UNSUPPORTED, """
                    The cluster's metadata has featureLevel=%s, but this release supports only featureLevel=%s. \
                    Remedy: run a release that supports the cluster's level; a cluster cannot be downgraded.\
                    """.formatted(this, LATEST));
        }
        return this;
    }

    @Override
    public String toString() {
        return Integer.toString(value);
    }
}
