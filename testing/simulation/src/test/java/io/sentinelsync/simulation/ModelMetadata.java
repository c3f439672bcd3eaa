package io.sentinelsync.simulation;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.ServiceException;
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

        private final int clusterStartCount = startCount;
        private final boolean isImmediate;

        private Copy(boolean isImmediate) {
            this.isImmediate = isImmediate;
        }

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
            if (isImmediate) {
                return CompletableFuture.completedFuture(commitUpdate(updater));
            }
            CompletableFuture<MetadataView> result = loop.coroutines.createFuture();
            sendToLeader(() -> {
                if (clusterStartCount != startCount) {
                    return;
                }
                try {
                    MetadataView updated = commitUpdate(updater);
                    loop.sendMessage(() -> {
                        applyView(updated);
                        result.complete(updated);
                    });
                } catch (ServiceException e) {
                    loop.sendMessage(() -> result.completeExceptionally(e));
                }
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
            return clusterId;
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

    /** The copy of the nodes that lead streams or run spools. */
    Copy replicatorCopy;

    private final EventLoop loop;
    private final List<Copy> copies = new ArrayList<>();
    private MetadataView latest = MetadataView.EMPTY;
    private long clusterId;
    private long quorumReturnNanos = Long.MIN_VALUE;

    /** A copy from before the last stop of all nodes belongs to a process that has ended. */
    private int startCount;

    ModelMetadata(EventLoop loop) {
        this.loop = loop;
        foundCluster();
    }

    Copy createCopy() {
        var copy = new Copy(false);
        copies.add(copy);
        return copy;
    }

    /** Returns a client whose updates have completed when they return, for a caller that blocks outside a coroutine. */
    Copy createImmediateCopy() {
        return new Copy(true);
    }

    /** The nodes' reads and updates wait for {@code duration}. */
    void removeQuorum(Duration duration) {
        quorumReturnNanos = loop.getNanos() + duration.toNanos();
    }

    /** No existing copy receives or commits a further update. */
    void disconnectCopies() {
        startCount++;
        copies.clear();
    }

    /** Starts the metadata of a cluster with a new ID. */
    void foundCluster() {
        clusterId++;
        var changes = new MetadataChanges();
        changes.put(FeatureLevel.KEY, FeatureLevel.LATEST);
        restoreView(MetadataView.EMPTY.applyChanges(0, changes));
    }

    void restoreView(MetadataView backup) {
        latest = backup;
        replicatorCopy = createCopy();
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
            checkEpochOrder(getLatestEpoch(), SentinelEpoch.readFrom(updated));
            latest = updated;
            copies.forEach(
                    copy -> loop.scheduleTask(loop.drawDuration(50).plus(copy.lag), () -> copy.applyView(updated)));
        }
        return latest;
    }

    private void sendToLeader(Runnable call) {
        loop.sendMessage(() -> {
            if (loop.getNanos() < quorumReturnNanos) {
                loop.scheduleTask(Duration.ofNanos(quorumReturnNanos - loop.getNanos()), () -> sendToLeader(call));
            } else {
                call.run();
            }
        });
    }

    /** A later epoch starts above every counter of the earlier ones, and an installed epoch stays installed. */
    private static void checkEpochOrder(SentinelEpoch previous, SentinelEpoch next) {
        boolean isValid = next.epoch() == previous.epoch()
                ? next.firstCounter() == previous.firstCounter() && (next.installed() || !previous.installed())
                : next.epoch() > previous.epoch() && next.firstCounter() > previous.ceiling();
        if (!isValid) {
            throw new PromiseChecker.Violation("P4: the metadata's %s follows %s".formatted(next, previous));
        }
    }
}
