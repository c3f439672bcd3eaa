package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.changestream.FullDocument;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SimulatorCounters;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.stream.ObservedRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The three ways in which sentinel checkpoints fail at scale: idle streams, a hot counter and early answers. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ScaleFailureIT extends FaultClusterFixture {
    private static final Duration RETENTION = Duration.ofSeconds(7);
    private static final int STREAM_COUNT = 12;
    private static final int REQUESTS_PER_SECOND = 5000;
    private static final Duration LOAD_DURATION = Duration.ofSeconds(20);
    /** Bounds the open sockets. A machine that cannot sustain REQUESTS_PER_SECOND gets the highest rate that it can. */
    private static final int MAX_PENDING_REQUESTS = 500;

    private record RequestKey(String ruleSet, long userKey) {}

    ScaleFailureIT() {
        super(3);
    }

    @ParameterizedTest(name = "hasWritesElsewhere={0}")
    @ValueSource(booleans = {true, false})
    void idleStreamResumesAfterRestartWithoutResnapshot(boolean hasWritesElsewhere) {
        SourceBehavior behavior = SourceBehavior.createDefault().withEmptyBatchToken(false);
        SimulatorCounters initialCounters = simulator.getCounters();
        simulator.setBehavior(behavior.withRetention((double) RETENTION.toSeconds(), 0));
        for (var idleTime = Stopwatch.createStarted(); idleTime.elapsed().dividedBy(RETENTION) < 3; ) {
            if (hasWritesElsewhere) {
                database.getCollection("telemetry").insertOne(new Document());
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        }

        // Truncation stops with the nodes, so the outcome does not depend on how fast this machine starts a JVM.
        listNodes().forEach(cluster::killNode);
        simulator.setBehavior(behavior);
        assertThat(simulator.getCounters().truncatedIndex()).isGreaterThan(initialCounters.commitIndex());
        writeNote("written during the restart", "hasWritesElsewhere=" + hasWritesElsewhere);
        startNodes(listNodes());

        confirmEdit();
        assertThat(countResnapshots()).isZero();
        assertThat(simulator.getCounters().tokenErrorCountsByStream())
                .isEqualTo(initialCounters.tokenErrorCountsByStream());
    }

    @Test
    void givesNoEarlyAnswerWhileStreamIsHeldBack() {
        simulator.injectFault(new Fault.HoldStream(ALL_STREAMS, UNTIL_CLEARED));
        writeNote("held back", "content");
        long initialWriteCount = simulator.getCounters().serviceWriteCount();
        List<CompletableFuture<Long>> answers = listNodes().stream()
                .map(node -> requestAnswer(RULE_SET, USER_ID))
                .toList();

        // Neither an acknowledged bump, nor a reopened cursor, nor a new leader's first entry may produce an answer.
        await().atMost(TIMEOUT)
                .until(() -> simulator.getCounters().serviceWriteCount() > initialWriteCount + answers.size());
        var leader = new NodeId(waitForBarrierTimeout());
        cluster.killNode(leader);
        assertThat(waitForBarrierTimeout()).isNotEqualTo(leader.value());
        startNodes(List.of(leader));
        assertThat(answers).noneMatch(CompletableFuture::isDone);

        simulator.clearFaults();
        answers.forEach(answer -> checkAnswer(answer.join()));
        assertThat(countResnapshots()).isZero();
    }

    /** Runs last, because its streams would slow the other tests. */
    @Test
    @Order(Integer.MAX_VALUE)
    void hotCounterTakesAtMost300WritesPerSecondAndKeepsBarrierRule() {
        List<String> ruleSets = IntStream.range(0, STREAM_COUNT)
                .mapToObj(index -> index == 0 ? RULE_SET : "rules-" + index)
                .toList();
        ruleSets.forEach(ruleSet -> cluster.getAdmin().deployRules(ruleSet, RULES));
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT, status -> status.path("streams").size() == STREAM_COUNT && cluster.isServing(status));

        MongoCollection<Document> sentinel = database.getCollection("_sentinel_sync");
        try (var bumps =
                sentinel.watch().fullDocument(FullDocument.UPDATE_LOOKUP).cursor()) {
            var loadTime = Stopwatch.createStarted();
            long initialWriteCount = simulator.getCounters().serviceWriteCount();
            Map<RequestKey, Long> answers = sendRequestsOfDistinctUsers(ruleSets);
            long writeCount = simulator.getCounters().serviceWriteCount() - initialWriteCount;
            System.out.printf(
                    "requestCount=%d, writeCount=%d, duration=%s%n", answers.size(), writeCount, loadTime.stop());
            assertThat(writeCount).isLessThanOrEqualTo(300 * loadTime.elapsed().toMillis() / 1000);

            // A user key is unknown until its one request arrives, so a bump that carries it was issued afterwards
            // (I1).
            SetMultimap<RequestKey, Long> carrierIds = HashMultimap.create();
            long highestAnswer = Collections.max(answers.values());
            for (long checkpointId = 0; checkpointId < highestAnswer; ) {
                var event = bumps.next();
                // A node that reads the latest sentinel first writes and deletes a marker in the same collection.
                if (event.getDocumentKey().getString("_id").getValue().startsWith("temporary-")) {
                    continue;
                }
                Document bump = event.getFullDocument();
                checkpointId = CheckpointIds.fromCounter(bump.getLong("counter") + bump.get("offset", 0L));
                for (Document request : bump.getList("requests", Document.class)) {
                    carrierIds.put(
                            new RequestKey(request.getString("ruleSet"), request.getLong("userKey")), checkpointId);
                }
            }
            answers.forEach((request, answer) -> assertThat(carrierIds.get(request))
                    .as("bumps that carry %s", request)
                    .contains(answer));
        }
        assertThat(countResnapshots()).isZero();
    }

    /** Returns the ID of the leader that reports it. */
    private String waitForBarrierTimeout() {
        return waitForStream(stream -> stream.path("reasonCode").asText().equals("BARRIER_TIMEOUT"))
                .path("leader")
                .asText();
    }

    /** Returns the answers. The client confirms edits throughout. */
    private Map<RequestKey, Long> sendRequestsOfDistinctUsers(List<String> ruleSets) {
        Map<RequestKey, CompletableFuture<Long>> answers = new HashMap<>();
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
            RateLimiter rateLimiter = RateLimiter.create(REQUESTS_PER_SECOND);
            var permits = new Semaphore(MAX_PENDING_REQUESTS);
            var loadTime = Stopwatch.createStarted();
            for (int index = 0; loadTime.elapsed().compareTo(LOAD_DURATION) < 0; index++) {
                rateLimiter.acquire();
                permits.acquireUninterruptibly();
                String ruleSet = ruleSets.get(index / listNodes().size() % STREAM_COUNT);
                String userId = "user-" + index;
                answers.put(
                        new RequestKey(ruleSet, ObservedRequest.computeUserKey(userId)),
                        requestAnswer(ruleSet, userId).whenComplete((answer, failure) -> permits.release()));
            }
        });
        do {
            confirmEdit();
        } while (!load.isDone());
        load.join();
        return Map.copyOf(Maps.transformValues(answers, CompletableFuture::join));
    }
}
