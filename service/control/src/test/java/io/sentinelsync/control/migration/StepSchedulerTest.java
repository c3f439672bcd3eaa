package io.sentinelsync.control.migration;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StepSchedulerTest {
    private final List<Runnable> pendingTasks = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();
    private final StepScheduler scheduler =
            new StepScheduler(pendingTasks::add, (name, elapsedSeconds) -> steps.add(name + " " + elapsedSeconds));

    @Test
    void advancesOtherRuleSetsWhileAStepBlocks() {
        Set<String> ruleSets = ImmutableSet.of("blocked", "healthy");
        for (int second = 0; second < 3; second++) {
            scheduler.startSteps(ruleSets, SECONDS.toNanos(second));
            assertThat(pendingTasks).hasSize(2);
            pendingTasks.remove(1).run();
        }
        pendingTasks.remove(0).run();
        scheduler.startSteps(ruleSets, SECONDS.toNanos(3));
        pendingTasks.forEach(Runnable::run);

        assertThat(steps)
                .containsExactly(
                        "healthy 0.0", "healthy 1.0", "healthy 1.0", "blocked 0.0", "blocked 3.0", "healthy 1.0");
    }

    @Test
    void limitsElapsedTimeAfterAPause() {
        for (long second : List.of(0L, 600L)) {
            scheduler.startSteps(Set.of("north"), SECONDS.toNanos(second));
            pendingTasks.remove(0).run();
        }

        assertThat(steps).containsExactly("north 0.0", "north 5.0");
    }
}
