package io.sentinelsync.bench.load;

import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.tablet.Tablet;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Workload.Alternation;
import io.sentinelsync.bench.workload.Workload.CloseMode;
import io.sentinelsync.bench.workload.Workload.Cohort;
import io.sentinelsync.simulator.RandomValue;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/** Schedules when each tablet is online, which link it has and whether it reads. Runs on the scheduler's thread. */
public final class SessionLoad {
    private final Fleet fleet;
    private final Scheduler scheduler;
    private final EditLoad edits;
    private final List<Action> actions;

    public SessionLoad(Fleet fleet, Scheduler scheduler, EditLoad edits) {
        this.fleet = fleet;
        this.scheduler = scheduler;
        this.edits = edits;
        this.actions = fleet.getScheduledActions().stream()
                .filter(action -> action.kind().getSubject() == ActionKind.Subject.TABLETS)
                .toList();
    }

    /** Schedules the sessions of {@code tablet}, and returns whether the caller must connect it before the warm-up. */
    public boolean scheduleTablet(Tablet tablet) {
        var schedule = new TabletSchedule(tablet);
        Cohort cohort = schedule.cohort;
        double startSecond = -fleet.getWorkload().warmupSeconds();
        double deploymentSecond =
                tablet.getSlice().view().getSpec().startAtSeconds().orElse(Double.NEGATIVE_INFINITY);
        RandomValue connectAtSeconds = cohort.connectAtSeconds();
        double connectSecond = connectAtSeconds == null
                ? deploymentSecond
                : Math.max(
                        deploymentSecond,
                        cohort.timeCompression().compressTime(connectAtSeconds.sample(schedule.random)));
        boolean isInitiallyOnline = connectSecond < startSecond;
        if (isInitiallyOnline) {
            schedule.scheduleSessionEnd(startSecond);
        } else {
            schedule.offlineCauseCount = 1;
            schedule.scheduleSessionStart(connectSecond);
        }
        actions.stream()
                .filter(action -> fleet.isSelected(action.selector(), OwnerScope.OWN, tablet.getIndex()))
                .forEach(schedule::scheduleAction);
        return isInitiallyOnline;
    }

    private final class TabletSchedule {
        private final Tablet tablet;
        private final Cohort cohort;
        private final SplittableRandom random;
        /** Gaps between sessions and {@code disconnect} actions can overlap. */
        private int offlineCauseCount;

        TabletSchedule(Tablet tablet) {
            this.tablet = tablet;
            this.cohort = fleet.getCohort(tablet.getIndex());
            this.random =
                    Seeds.createRandom(Seeds.deriveSeed(fleet.getWorkload().seed(), "sessions"), tablet.getIndex());
        }

        void scheduleSessionStart(double second) {
            scheduler.scheduleTask(second, () -> {
                removeOfflineCause(second);
                scheduleSessionEnd(second);
            });
        }

        void scheduleSessionEnd(double startSecond) {
            Alternation sessions = cohort.sessions();
            if (sessions != null) {
                double endSecond = startSecond + sessions.activeSeconds().sample(random);
                scheduler.scheduleTask(endSecond, () -> {
                    addOfflineCause(cohort.closeMode());
                    scheduleSessionStart(endSecond + sessions.inactiveSeconds().sample(random));
                });
            }
        }

        void scheduleAction(Action action) {
            double endSecond = action.atSeconds() + action.durationSeconds();
            if (action.parameters() instanceof Action.Disconnection disconnection) {
                double returnSecond = endSecond + action.overSeconds() * random.nextDouble();
                CloseMode closeMode = Objects.requireNonNullElse(disconnection.closeMode(), cohort.closeMode());
                scheduler.scheduleTask(action.atSeconds(), () -> addOfflineCause(closeMode));
                scheduler.scheduleTask(returnSecond, () -> removeOfflineCause(returnSecond));
            } else if (action.parameters() instanceof Action.LinkChange change) {
                scheduler.scheduleTask(action.atSeconds(), () -> tablet.setLink(change.link()));
                scheduler.scheduleTask(endSecond, () -> tablet.setLink(cohort.link()));
            } else {
                scheduler.scheduleTask(action.atSeconds(), () -> tablet.setReading(false));
                scheduler.scheduleTask(endSecond, () -> tablet.setReading(true));
            }
        }

        private void addOfflineCause(CloseMode closeMode) {
            if (offlineCauseCount++ == 0) {
                tablet.endSession(closeMode);
            }
        }

        private void removeOfflineCause(double second) {
            if (--offlineCauseCount == 0) {
                long writeCount = cohort.queuedWrites().sampleCount(random);
                tablet.startSession(scheduler.toMicros(second), writeCount > 0);
                if (writeCount > 0) {
                    edits.uploadQueuedWrites(tablet, writeCount, second, random);
                }
            }
        }
    }
}
