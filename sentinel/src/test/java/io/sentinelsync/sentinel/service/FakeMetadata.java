package io.sentinelsync.sentinel.service;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Metadata in memory, shared by all nodes of a test. */
final class FakeMetadata implements Metadata {
    private final List<Consumer<MetadataSnapshot>> listeners = new CopyOnWriteArrayList<>();
    private volatile MetadataSnapshot latest = MetadataSnapshot.EMPTY;

    /** If set, the local copy that {@link #getSnapshot} returns. */
    volatile MetadataSnapshot staleCopy;

    @Override
    public MetadataSnapshot getSnapshot() {
        return Objects.requireNonNullElse(staleCopy, latest);
    }

    @Override
    public CompletableFuture<MetadataSnapshot> readLatest() {
        return CompletableFuture.completedFuture(latest);
    }

    @Override
    public synchronized CompletableFuture<MetadataSnapshot> update(
            BiConsumer<MetadataSnapshot, MetadataChanges> updater) {
        var changes = new MetadataChanges();
        updater.accept(latest, changes);
        latest = latest.applyChanges(latest.getVersion() + 1, changes);
        listeners.forEach(listener -> listener.accept(latest));
        return readLatest();
    }

    @Override
    public synchronized Subscription subscribe(Consumer<MetadataSnapshot> listener) {
        listeners.add(listener);
        listener.accept(latest);
        return () -> listeners.remove(listener);
    }
}
