package io.sentinelsync.control.migration;

import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the comparison of the versions of one migration or staged deployment in the background, and repeats it after a failure. Not thread-safe. */
final class DeploymentCheck {
    /** Each attempt takes at least one tick of the controller, so the attempts outlast an election. */
    private static final int MAX_FAILURE_COUNT = 60;

    private final Function<RuleSetState, CompletableFuture<List<String>>> comparator;
    private @Nullable CompletableFuture<List<String>> comparison;
    private int failureCount;

    /** {@code comparator} returns the reasons to hold the deployment. */
    DeploymentCheck(Function<RuleSetState, CompletableFuture<List<String>>> comparator) {
        this.comparator = comparator;
    }

    /** Starts or continues the comparison. Once it has ended, returns the reasons to hold the migration, if any. */
    Optional<List<String>> pollHoldReasons(RuleSetState state) {
        if (comparison == null) {
            comparison = comparator.apply(state);
        }
        if (!comparison.isDone()) {
            return Optional.empty();
        }
        CompletableFuture<List<String>> result = comparison;
        // The next call compares again, because other users can be connected by then.
        comparison = null;
        try {
            return Optional.of(result.join());
        } catch (CompletionException e) {
            return ++failureCount < MAX_FAILURE_COUNT
                    ? Optional.empty()
                    : Optional.of(List.of("The versions could not be compared: "
                            + ServiceException.from(e).getMessage()));
        }
    }
}
