package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ServiceException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs every sequence of commands, steps of the coordinator, losses and restores, and lets the coordinator finish after each.
 * None may serve rules or an audience that the operator did not request, and none may block the coordinator. Sequences that
 * reach equal states are continued once.
 */
class DeploymentModelTest {
    /** Each further operation takes 7 times as long. Depth 6 takes 15 minutes of CPU time, mostly to compile rules. */
    private static final int MAX_DEPTH = Integer.getInteger("deploymentModel.depth", 5);

    private static final int MAX_REPORTED_COUNT = 40;
    private static final List<String> NARROW = List.of("north");
    private static final List<String> WIDE = List.of("north", "contractors");

    private record Path(DeploymentModel model, String operations) {}

    private final Set<Object> visitedKeys = ConcurrentHashMap.newKeySet();
    private final Set<Object> finishedKeys = ConcurrentHashMap.newKeySet();
    private final Set<String> effectiveOperations = ConcurrentHashMap.newKeySet();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();

    /** A rollback to {@code large} is staged, and a connected contractor makes the removal of that audience a held change. */
    @ParameterizedTest
    @CsvSource({"large, true", "first, false"})
    void servesOnlyRequestedDeploymentsAfterAnySequence(String firstRules, boolean hasContractors) {
        Map<String, Consumer<DeploymentModel>> operations = createOperations(firstRules);
        List<Path> paths = List.of(new Path(
                new DeploymentModel(
                        firstRules,
                        hasContractors ? WIDE : NARROW,
                        hasContractors ? List.of("contractors") : List.of()),
                "start"));

        for (int depth = 1; depth <= MAX_DEPTH; depth++) {
            boolean isLast = depth == MAX_DEPTH;
            paths = paths.parallelStream()
                    .flatMap(path -> operations.entrySet().stream()
                            .flatMap(operation -> extendPath(path, operation.getKey(), operation.getValue(), isLast)))
                    .toList();
        }

        assertThat(violations.stream().limit(MAX_REPORTED_COUNT).map(text -> "\n" + text))
                .as("the shortest of violationCount=%d", violations.size())
                .isEmpty();
        assertThat(effectiveOperations).containsExactlyInAnyOrderElementsOf(operations.keySet());
    }

    /** Returns the longer path, unless the operation is refused, violates the oracle or reaches a known state. */
    private Stream<Path> extendPath(Path path, String name, Consumer<DeploymentModel> operation, boolean isLast) {
        var extended = new Path(new DeploymentModel(path.model()), path.operations() + ", " + name);
        DeploymentModel model = extended.model();
        try {
            try {
                operation.accept(model);
            } catch (ServiceException refusal) {
                return Stream.empty();
            }
            if (finishedKeys.add(model.computeKeyWithoutBackup())) {
                new DeploymentModel(model).runAllSteps();
            }
        } catch (AssertionError | RuntimeException e) {
            violations.add(extended.operations() + ": " + e);
            return Stream.empty();
        }
        if (isLast) {
            return Stream.empty();
        }
        List<Object> key = model.computeKey();
        if (!key.equals(path.model().computeKey())) {
            effectiveOperations.add(name);
        }
        return visitedKeys.add(key) ? Stream.of(extended) : Stream.empty();
    }

    private static Map<String, Consumer<DeploymentModel>> createOperations(String firstRules) {
        Map<String, Consumer<DeploymentModel>> operations = new LinkedHashMap<>();
        for (String rules : List.of(firstRules, "second", "large_next", "typo", "large_faulty")) {
            operations.put("deploy " + rules, model -> model.deployRules(rules, null, false));
        }
        operations.put("narrow " + firstRules, model -> model.deployRules(firstRules, NARROW, false));
        operations.put("widen " + firstRules, model -> model.deployRules(firstRules, WIDE, false));
        operations.put("widen second", model -> model.deployRules("second", WIDE, false));
        operations.put("migrate and narrow third", model -> model.deployRules("third", NARROW, true));
        for (String action : List.of("confirm", "abort", "rollback", "finish")) {
            operations.put(action, model -> model.applyAction(action));
        }
        operations.put("one step", DeploymentModel::runStep);
        operations.put("all steps", DeploymentModel::runAllSteps);
        operations.put("fail staging", DeploymentModel::failStaging);
        operations.put("lose active", model -> model.loseStream(false));
        operations.put("lose candidate", model -> model.loseStream(true));
        operations.put("backup", DeploymentModel::takeBackup);
        operations.put("restore nodes", DeploymentModel::restoreNodes);
        operations.put("restore export", DeploymentModel::restoreExport);
        operations.put("confirm-restore", DeploymentModel::confirmRestore);
        return operations;
    }
}
