package io.sentinelsync.storage;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Metadata in memory, shared by all nodes of a test. */
final class FakeMetadata implements Metadata {
    private final List<Consumer<MetadataSnapshot>> listeners = new CopyOnWriteArrayList<>();
    private volatile MetadataSnapshot snapshot = MetadataSnapshot.EMPTY;

    @Override
    public MetadataSnapshot getSnapshot() {
        return snapshot;
    }

    @Override
    public CompletableFuture<MetadataSnapshot> readLatest() {
        return CompletableFuture.completedFuture(snapshot);
    }

    @Override
    public synchronized CompletableFuture<MetadataSnapshot> update(
            BiConsumer<MetadataSnapshot, MetadataChanges> updater) {
        var changes = new MetadataChanges();
        updater.accept(snapshot, changes);
        snapshot = snapshot.applyChanges(snapshot.getVersion() + 1, changes);
        listeners.forEach(listener -> listener.accept(snapshot));
        return readLatest();
    }

    @Override
    public synchronized Subscription subscribe(Consumer<MetadataSnapshot> listener) {
        listeners.add(listener);
        listener.accept(snapshot);
        return () -> listeners.remove(listener);
    }
}
