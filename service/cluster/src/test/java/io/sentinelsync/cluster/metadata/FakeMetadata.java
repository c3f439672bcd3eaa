package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Metadata in memory, shared by all nodes of a test. */
public final class FakeMetadata implements Metadata {
    private final List<Consumer<MetadataView>> listeners = new CopyOnWriteArrayList<>();
    private volatile MetadataView latest;

    /** If set, the local copy that {@link #getView} returns. */
    public volatile MetadataView staleCopy;

    /** If false, every read and update fails. */
    public volatile boolean hasQuorum = true;

    public FakeMetadata() {
        this(FeatureLevel.LATEST);
    }

    public FakeMetadata(FeatureLevel level) {
        var changes = new MetadataChanges();
        changes.put(FeatureLevel.KEY, level);
        latest = MetadataView.EMPTY.applyChanges(0, changes);
    }

    public synchronized void restoreBackup(MetadataView backup) {
        latest = backup;
        listeners.forEach(listener -> listener.accept(latest));
    }

    @Override
    public MetadataView getView() {
        return Objects.requireNonNullElse(staleCopy, latest);
    }

    @Override
    public CompletableFuture<MetadataView> readLatest() {
        return hasQuorum
                ? CompletableFuture.completedFuture(latest)
                : CompletableFuture.failedFuture(new ServiceException(ClusterError.METADATA_UNAVAILABLE, "No quorum."));
    }

    @Override
    public synchronized CompletableFuture<MetadataView> update(BiConsumer<MetadataView, MetadataChanges> updater) {
        if (!hasQuorum) {
            return readLatest();
        }
        var changes = new MetadataChanges();
        updater.accept(latest, changes);
        latest = latest.applyChanges(latest.getVersion() + 1, changes);
        listeners.forEach(listener -> listener.accept(latest));
        return readLatest();
    }

    @Override
    public synchronized Subscription subscribe(Consumer<MetadataView> listener) {
        listeners.add(listener);
        listener.accept(latest);
        return () -> listeners.remove(listener);
    }

    @Override
    public long getClusterId() {
        return 1;
    }

    @Override
    public boolean isCoordinator() {
        return true;
    }
}
