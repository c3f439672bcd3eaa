package io.sentinelsync.simulation;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.sentinel.SentinelEpoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The metadata's log, and the nodes' copies that follow it, each with its own delays. */
final class ModelMetadata {
    /** One node's client. */
    final class Copy implements Metadata {
        private final List<Consumer<MetadataView>> listeners = new ArrayList<>();
        private MetadataView view = latest;

        /** Added to the delay of each update that the node does not read itself. */
        Duration lag = Duration.ZERO;

        private Copy() {}

        @Override
        public MetadataView getView() {
            return view;
        }

        @Override
        public CompletableFuture<MetadataView> readLatest() {
            return update((current, changes) -> {});
        }

        @Override
        public CompletableFuture<MetadataView> update(BiConsumer<MetadataView, MetadataChanges> updater) {
            CompletableFuture<MetadataView> result = loop.coroutines.createFuture();
            loop.sendMessage(() -> {
                MetadataView updated = commitUpdate(updater);
                loop.sendMessage(() -> {
                    applyView(updated);
                    result.complete(updated);
                });
            });
            return result;
        }

        @Override
        public Subscription subscribe(Consumer<MetadataView> listener) {
            listeners.add(listener);
            listener.accept(view);
            return () -> listeners.remove(listener);
        }

        @Override
        public long getClusterId() {
            return CLUSTER_ID;
        }

        @Override
        public boolean isCoordinator() {
            return false;
        }

        private void applyView(MetadataView newView) {
            if (newView.getVersion() > view.getVersion()) {
                view = newView;
                listeners.forEach(listener -> listener.accept(newView));
            }
        }
    }

    static final long CLUSTER_ID = 1;

    /** The copy of the nodes that lead streams or run spools. */
    final Copy replicatorCopy;

    private final EventLoop loop;
    private final List<Copy> copies = new ArrayList<>();
    private MetadataView latest = MetadataView.EMPTY;

    ModelMetadata(EventLoop loop) {
        this.loop = loop;
        commitUpdate((current, changes) -> changes.put(FeatureLevel.KEY, FeatureLevel.LATEST));
        replicatorCopy = createCopy();
    }

    Copy createCopy() {
        var copy = new Copy();
        copies.add(copy);
        return copy;
    }

    MetadataView getLatestView() {
        return latest;
    }

    SentinelEpoch getLatestEpoch() {
        return SentinelEpoch.readFrom(latest);
    }

    SentinelEpoch getLocalEpoch() {
        return SentinelEpoch.readFrom(replicatorCopy.view);
    }

    void updateEpoch(UnaryOperator<SentinelEpoch> transition, Runnable onCommitted) {
        replicatorCopy
                .update((current, changes) ->
                        changes.put(SentinelEpoch.KEY, transition.apply(SentinelEpoch.readFrom(current))))
                .thenRun(onCommitted);
    }

    /** Commits at once, as the metadata's leader does. */
    MetadataView commitUpdate(BiConsumer<MetadataView, MetadataChanges> updater) {
        var changes = new MetadataChanges();
        updater.accept(latest, changes);
        if (!changes.isEmpty()) {
            MetadataView updated = latest.applyChanges(latest.getVersion() + 1, changes);
            latest = updated;
            copies.forEach(
                    copy -> loop.scheduleTask(loop.drawDuration(50).plus(copy.lag), () -> copy.applyView(updated)));
        }
        return latest;
    }
}
