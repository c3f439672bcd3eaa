package io.sentinelsync.rules.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Json;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.rules.RulesFixture;
import io.sentinelsync.rules.differential.CaseGenerator.Document;
import io.sentinelsync.rules.differential.CaseGenerator.TestCase;
import io.sentinelsync.rules.explain.JsonDocuments;
import java.io.BufferedWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Compares the rows that a request sees with those of {@code @powersync/service-sync-rules}. The system properties
 * {@code differential.firstSeed} and {@code differential.caseCount} select the cases.
 */
class DifferentialIT {
    private enum Outcome {
        EQUAL_ROWS,
        BOTH_EMPTY,
        ORACLE_ERROR
    }

    private Process oracle;

    @BeforeEach
    void startOracle() throws IOException {
        oracle = new ProcessBuilder("node", "src/test/oracle/oracle.js")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    @AfterEach
    void stopOracle() {
        oracle.destroyForcibly();
    }

    @Test
    void yieldsSameVisibleRowsAsPowerSync() throws IOException {
        long firstSeed = Long.getLong("differential.firstSeed", 0);
        int caseCount = Integer.getInteger("differential.caseCount", 1500);
        Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
        List<String> differences = new ArrayList<>();
        for (long seed = firstSeed; seed < firstSeed + caseCount; seed++) {
            TestCase testCase = CaseGenerator.generateCase(seed);
            try {
                outcomes.add(compareCase(testCase));
            } catch (AssertionError | RuntimeException e) {
                differences.add("seed=%d%n%s%n%s%n".formatted(seed, testCase.rules(), e));
            }
        }
        differences.forEach(System.out::println);
        System.out.println("outcomes=" + outcomes);

        assertThat(differences).isEmpty();
        assertThat(outcomes.count(Outcome.EQUAL_ROWS))
                .as("cases that compared rows")
                .isGreaterThan(caseCount / 2);
        assertThat(outcomes.count(Outcome.ORACLE_ERROR))
                .as("cases that the oracle refused")
                .isLessThanOrEqualTo(caseCount / 50);
    }

    private Outcome compareCase(TestCase testCase) throws IOException {
        var fixture = new RulesFixture(testCase.rules());
        Set<Integer> rejectedIndexes = findRejectedIndexes(fixture, testCase.documents());
        JsonNode result = queryOracle(Map.of("testCase", testCase, "excludedIndexes", rejectedIndexes));
        if (result.has("error")) {
            System.out.println("oracleError=" + result.get("error"));
            return Outcome.ORACLE_ERROR;
        }
        List<Integer> failedIndexes = result.get("failedIndexes")
                .valueStream()
                .map(JsonNode::intValue)
                .toList();
        assertThat(rejectedIndexes).as("indexes of rejected documents").isSubsetOf(failedIndexes);
        for (int i = 0; i < testCase.documents().size(); i++) {
            Document document = testCase.documents().get(i);
            if (!failedIndexes.contains(i)) {
                fixture.insertDocuments(document.collection(), document.json());
            }
        }

        SetMultimap<String, JsonNode> expectedRows = HashMultimap.create();
        for (JsonNode row : result.get("rows")) {
            expectedRows.put(
                    row.get("table").asText() + "/" + row.get("id").asText(),
                    ((ObjectNode) row.get("data")).removeNulls());
        }
        SetMultimap<String, JsonNode> actualRows = HashMultimap.create();
        for (BucketRow row : fixture.getVisibleRows(testCase.request())) {
            // PowerSync gives the empty ID to the rows that get a generated one here.
            actualRows.put(
                    row.table() + "/" + (row.id().startsWith(BucketRow.GENERATED_ID_PREFIX) ? "" : row.id()),
                    Json.decode(row.data(), ObjectNode.class).removeNulls());
        }
        // A client keeps one version of a row that several queries yield, and reads an omitted column as NULL.
        assertThat(Sets.symmetricDifference(actualRows.keySet(), expectedRows.keySet()))
                .as("rows on one side only; expected %s", expectedRows.keySet())
                .isEmpty();
        actualRows.forEach((key, data) -> assertThat(expectedRows.get(key)).contains(data));
        return expectedRows.isEmpty() ? Outcome.BOTH_EMPTY : Outcome.EQUAL_ROWS;
    }

    private static Set<Integer> findRejectedIndexes(RulesFixture fixture, List<Document> documents) {
        Set<Integer> rejectedIndexes = new TreeSet<>();
        for (int i = 0; i < documents.size(); i++) {
            try {
                fixture.getRules()
                        .evaluateDocument(
                                documents.get(i).collection(),
                                JsonDocuments.encodeDocument(documents.get(i).json()));
            } catch (DocumentRejectedException e) {
                rejectedIndexes.add(i);
            }
        }
        return rejectedIndexes;
    }

    private JsonNode queryOracle(Object request) throws IOException {
        BufferedWriter input = oracle.outputWriter(UTF_8);
        input.write(Json.encode(request).toUtf8() + "\n");
        input.flush();
        String response = oracle.inputReader(UTF_8).readLine();
        if (response == null) {
            throw new IOException("The oracle exited. It needs Node 24, and npm ci in rules/src/test/oracle.");
        }
        return Json.MAPPER.readTree(response);
    }
}
