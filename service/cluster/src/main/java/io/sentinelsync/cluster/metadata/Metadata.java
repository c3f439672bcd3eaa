package io.sentinelsync.cluster.metadata;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The cluster's replicated records. Thread-safe. Reads and updates retry across leader changes and fail with {@code
 * ClusterError.METADATA_UNAVAILABLE} after about ten seconds without a quorum; such an update may still commit.
 */
public interface Metadata {
    /** Ends a subscription. */
    interface Subscription extends AutoCloseable {
        @Override
        void close();
    }

    /** Returns the local copy without blocking. It may be stale, but is at least as new as the start of this node. */
    MetadataView getView();

    /** Returns a view that includes every update committed before the call. Concurrent calls share one read. */
    CompletableFuture<MetadataView> readLatest();

    /**
     * Commits the changes that {@code updater} derives from a view, exactly once and only if no other update came
     * between; otherwise calls it again with a newer view. Completes with a view that includes the changes, or
     * with the exception of {@code updater}, which must not block. An update with no changes is a linearizable read.
     */
    CompletableFuture<MetadataView> update(BiConsumer<MetadataView, MetadataChanges> updater);

    /**
     * Calls {@code listener} with the current view and then with newer ones, possibly skipping versions. All
     * listeners of a node share one thread, so hand slow work to another executor.
     */
    Subscription subscribe(Consumer<MetadataView> listener);

    /** Returns how the last read reached the leader, unless a call has failed since. */
    default MetadataRoute getRoute() {
        return MetadataRoute.DIRECT;
    }

    /** Returns the random ID that the cluster drew when it was founded, or 0 until this node has joined. */
    long getClusterId();

    /**
     * Returns whether this node leads the metadata group. Controllers act only there. Two nodes can briefly both return
     * true, so controllers write through {@link #update}.
     */
    boolean isCoordinator();
}
