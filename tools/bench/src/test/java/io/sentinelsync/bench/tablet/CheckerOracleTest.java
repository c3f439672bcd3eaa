package io.sentinelsync.bench.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.tablet.CheckedTablet.LoggedOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares the checker, which stores no rows, with an oracle that stores every row at every commit index. */
class CheckerOracleTest {
    private static final int SEED_COUNT = 2000;

    @Test
    void acceptsEveryCorrectHistoryAndRejectsRowsThatMatchNoSourceState() {
        long violationCount = LongStream.range(0, SEED_COUNT)
                .filter(CheckerOracleTest::runHistory)
                .count();

        assertThat(violationCount).isBetween(SEED_COUNT / 10L, SEED_COUNT * 9 / 10L);
    }

    /** Returns whether the history ended in a violation. */
    private static boolean runHistory(long seed) {
        var random = new SplittableRandom(seed);
        var tablet = new CheckedTablet();
        Map<String, Integer> rows = new HashMap<>();
        NavigableMap<Long, Map<String, Integer>> states =
                new TreeMap<>(Map.of(tablet.commitIndex, computeSlice(tablet)));
        boolean hasDroppedOperation = false;
        for (int round = 0; round < 8; round++) {
            for (int count = random.nextInt(8); count > 0; count--) {
                applyRandomWrite(tablet, random);
                states.put(tablet.commitIndex, computeSlice(tablet));
            }
            if (random.nextInt(10) == 0) {
                tablet.switchStream();
                rows.clear();
            }
            List<LoggedOperation> operations = tablet.takeNewOperations();
            if (random.nextBoolean()) {
                operations = mergeOperations(operations, rows);
            }
            if (!operations.isEmpty() && random.nextInt(10) == 0) {
                operations.remove(random.nextInt(operations.size()));
                hasDroppedOperation = true;
            }
            operations.forEach(operation -> rows.compute(
                    operation.getRowKey(), (key, old) -> operation.isRemoval() ? null : operation.version()));
            tablet.sendCheckpoint(operations);

            // A state cannot precede a version that the tablet has received.
            operations.stream()
                    .filter(operation -> !operation.isRemoval())
                    .forEach(
                            operation -> states.headMap(operation.commitIndex()).clear());
            while (!states.isEmpty() && !states.firstEntry().getValue().equals(rows)) {
                states.pollFirstEntry();
            }
            if (states.isEmpty()) {
                assertThat(tablet.violations).as("seed=%d", seed).isNotEmpty();
            } else if (!hasDroppedOperation) {
                assertThat(tablet.violations).as("seed=%d", seed).isEmpty();
            }
            if (!tablet.violations.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private static void applyRandomWrite(CheckedTablet tablet, RandomGenerator random) {
        List<LoggedOperation> documents = tablet.listDocuments();
        if (documents.isEmpty() || random.nextInt(5) == 0) {
            tablet.writeDocument(
                    random.nextBoolean() ? "orders" : "shifts", 1000L + tablet.log.size(), random.nextInt(2));
            return;
        }
        LoggedOperation document = documents.get(random.nextInt(documents.size()));
        if (random.nextInt(4) == 0) {
            tablet.deleteDocument(document.table(), document.id());
        } else {
            tablet.writeDocument(document.table(), document.id(), random.nextInt(2));
        }
    }

    private static Map<String, Integer> computeSlice(CheckedTablet tablet) {
        return tablet.listDocuments().stream()
                .filter(document -> tablet.buckets.contains(document.bucket()))
                .collect(Collectors.toMap(LoggedOperation::getRowKey, LoggedOperation::version));
    }

    /** Keeps only the differences, as a re-snapshot does. */
    private static List<LoggedOperation> mergeOperations(List<LoggedOperation> operations, Map<String, Integer> rows) {
        Map<String, LoggedOperation> lastOperations = new TreeMap<>();
        operations.forEach(operation -> lastOperations.put(operation.getRowKey(), operation));
        lastOperations
                .values()
                .removeIf(operation -> operation.isRemoval() && !rows.containsKey(operation.getRowKey()));
        return new ArrayList<>(lastOperations.values());
    }
}
