package io.sentinelsync.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.ingest.protocol.SpoolMethods;
import io.sentinelsync.ingest.protocol.SpoolSettings;
import io.sentinelsync.ingest.spool.SegmentRecorder;
import io.sentinelsync.ingest.spool.Spool;
import io.sentinelsync.ingest.spool.SpoolDirectory;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The service on metadata that can be stale, or on an unverified connection. Closing it awaits its first reconciliation. */
class ProvisionalSpoolTest {
    private static final NodeId NODE_ID = new NodeId("node-1");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final FakeMetadata metadata = new FakeMetadata();
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private volatile boolean hasStartedSpool;
    private volatile long connectionGeneration = 1;
    private volatile boolean isConnectionVerified;

    /** The source has the sentinel events from counter 1 to this one. With 0, it is unavailable. */
    private volatile long lastSourceCounter;

    /** The markers of the database that the connection leads to. */
    private volatile Map<Object, Object> markers = new ConcurrentHashMap<>();

    private volatile long lastRecordedCounter;
    private Optional<ServiceException> refusal = Optional.empty();
    private SpoolDirectory directory;
    private List<Long> initialSegmentIds;

    @AutoClose
    private final Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));

    @TempDir
    Path path;

    @BeforeEach
    void recordInitialSegment() {
        // The service registers one meter itself, and a spool registers the others.
        meters.config().onMeterAdded(meter -> {
            if (!meter.getId().getName().equals(IngestService.SOURCE_LATENCY_METER)) {
                hasStartedSpool = true;
            }
        });
        directory = new SpoolDirectory(path);
        recordSegment(1);
        initialSegmentIds = directory.listSegments();
        assertThat(initialSegmentIds).isNotEmpty();
    }

    @Test
    void keepsSegmentsAndMetadataIfTheCopyPlacesNoSpoolHere() {
        addStream();
        long version = metadata.getView().getVersion();

        startService().close();

        assertNothingStarted();
        assertThat(metadata.getView().getVersion()).isEqualTo(version);
    }

    @Test
    void startsNoSpoolIfTheCopyHasNoStream() {
        placeSpool();

        startService().close();

        assertNothingStarted();
    }

    @Test
    void startsNoSpoolBeforeTheSentinelIsVerified() {
        addStream();
        placeSpool();
        refusal = Optional.of(new ServiceException(RpcError.RPC_UNAVAILABLE, "The sentinel is not verified."));

        startService().close();

        assertNothingStarted();
    }

    @Test
    void answersNoRequestAndDeletesOnlyItsOwnSegmentsAfterwards() {
        addStream();
        placeSpool();

        IngestService service = startService();
        assertThatThrownBy(() -> rpc.call(rpc.getAddress(), SpoolMethods.GET_STATUS, true, TIMEOUT)
                        .join())
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE));
        service.close();
        assertThat(hasStartedSpool).isTrue();
        recordSegment(100);
        service.deleteProvisionalSegments();

        assertThat(directory.listSegments()).containsExactlyInAnyOrderElementsOf(initialSegmentIds);
    }

    @ParameterizedTest
    @CsvSource({
        "1, true, false, true, true",
        "1, false, false, true, false",
        "1, false, true, false, true",
        "2, true, false, false, true"
    })
    void servesProvisionalSegmentsOnlyOnceTheirConnectionIsVerified(
            long laterGeneration, boolean isVerified, boolean isRefused, boolean isKept, boolean isStarted) {
        addStream();
        placeSpool();
        startService().close();
        recordSegment(100);
        List<Long> recordedIds = directory.listSegments();
        hasStartedSpool = false;
        connectionGeneration = laterGeneration;
        isConnectionVerified = isVerified;
        if (isRefused) {
            refusal = Optional.of(new ServiceException(RpcError.RPC_UNAVAILABLE, "The peers lack the marker."));
        }

        startService(null).close();

        assertThat(hasStartedSpool).isEqualTo(isStarted);
        assertThat(directory.listSegments())
                .containsExactlyInAnyOrderElementsOf(isKept ? recordedIds : initialSegmentIds);
    }

    @Test
    void deletesProvisionalSegmentsAtSecondRestartWithoutQuorum() {
        addStream();
        placeSpool();
        startService().close();
        recordSegment(100);
        assertThat(directory.listSegments()).hasSizeGreaterThan(initialSegmentIds.size());
        connectionGeneration = 2;

        startService().close();
        isConnectionVerified = true;
        startService(null).close();

        assertThat(directory.listSegments()).containsExactlyInAnyOrderElementsOf(initialSegmentIds);
    }

    @ParameterizedTest
    @CsvSource({"2, 40", "3, 30"})
    void servesEventsOfUndecidedConnectionOnlyIfSameGenerationIsVerified(
            long verifiedGeneration, long expectedCounter) {
        IngestService service = recordUnverifiedEvents();
        try (service) {
            assertThatThrownBy(this::fetchLastServedCounter)
                    .matches(failure -> ServiceException.hasCode(failure, SpoolError.SPOOL_UNAVAILABLE));

            connectionGeneration = verifiedGeneration;
            isConnectionVerified = true;

            await().atMost(TIMEOUT).ignoreExceptions().until(() -> fetchLastServedCounter() >= expectedCounter);
            assertThat(fetchLastServedCounter()).isEqualTo(expectedCounter);
        }
        assertThat(new Spool(directory).getLastCounter()).isEqualTo(expectedCounter);
    }

    @Test
    void deletesEventsOfUndecidedConnectionAfterRestart() {
        recordUnverifiedEvents().close();
        connectionGeneration = 3;
        isConnectionVerified = true;

        try (Rpc restartedRpc = Rpc.start(RpcSettings.forLoopback(0))) {
            startService(null, restartedRpc).close();
        }

        assertThat(new Spool(directory).getLastCounter()).isEqualTo(30);
    }

    @Test
    void keepsUnverifiedEventsAcrossReconnectionsToSameDatabase() {
        IngestService service = recordUnverifiedEvents();
        try (service) {
            List<Long> recordedIds = waitForUnverifiedSegment();
            connectionGeneration = 3;
            recordEventsUpTo(50);
            assertThatThrownBy(this::fetchLastServedCounter)
                    .matches(failure -> ServiceException.hasCode(failure, SpoolError.SPOOL_UNAVAILABLE));

            connectionGeneration = 4;
            isConnectionVerified = true;

            await().atMost(TIMEOUT).ignoreExceptions().until(() -> fetchLastServedCounter() == 50);
            assertThat(directory.listSegments()).containsAll(recordedIds);
            await().atMost(TIMEOUT).until(markers::isEmpty);
        }
    }

    @Test
    void deletesUnverifiedEventsAfterReconnectionToAnotherDatabase() {
        IngestService service = recordUnverifiedEvents();
        try (service) {
            markers = new ConcurrentHashMap<>();
            connectionGeneration = 3;
            recordEventsUpTo(35);
            isConnectionVerified = true;

            await().atMost(TIMEOUT).ignoreExceptions().until(() -> fetchLastServedCounter() >= 35);
            assertThat(fetchLastServedCounter()).isEqualTo(35);
        }
    }

    @Test
    void keepsEventsAcrossReconnectionAfterStartWithoutQuorum() {
        IngestService service = recordEventsWithoutQuorum();
        try (service) {
            connectionGeneration = 2;
            recordEventsUpTo(40);
        }
        List<Long> recordedIds = directory.listSegments();

        joinClusterAfterReconnection();

        assertThat(directory.listSegments()).containsAll(recordedIds);
        assertThat(new Spool(directory).getLastCounter()).isEqualTo(40);
    }

    @ParameterizedTest
    @CsvSource({"true, false, 30", "true, true, 30", "false, false, 20", "false, true, 20"})
    void keepsEventsOfStartWithoutQuorumOnlyForSameDatabase(
            boolean isSameDatabase, boolean restartsWithoutQuorum, long expectedCounter) {
        recordEventsWithoutQuorum().close();
        lastSourceCounter = 1;
        if (!isSameDatabase) {
            markers = new ConcurrentHashMap<>();
        }
        if (restartsWithoutQuorum) {
            connectionGeneration = 2;
            startService().close();
        }

        joinClusterAfterReconnection();

        assertThat(new Spool(directory).getLastCounter()).isEqualTo(expectedCounter);
    }

    @Test
    @ExpectedToFail(
            value =
                    "The marker cannot be read; see journal/bugs/replication/bug-reconnection-without-quorum-deletes-spool.md",
            withExceptions = AssertionError.class)
    void keepsEventsOfStartWithoutQuorumIfNodeJoinsWhileSourceIsDown() {
        recordEventsWithoutQuorum().close();
        lastSourceCounter = 0;
        connectionGeneration = 2;

        startService(null).close();

        assertThat(new Spool(directory).getLastCounter()).isEqualTo(30);
    }

    @Test
    void deletesEventsOfCopyThatHasMarkerOfStartWithoutQuorum() {
        Map<Object, Object> originalMarkers = markers;
        IngestService service = recordEventsWithoutQuorum();
        try (service) {
            markers = new ConcurrentHashMap<>(originalMarkers);
            connectionGeneration = 2;
            recordEventsUpTo(40);
        }
        markers = originalMarkers;

        joinClusterAfterReconnection();

        assertThat(new Spool(directory).getLastCounter()).isEqualTo(20);
    }

    @Test
    void closesWithoutHandoverAfterEventLoopsHaveStopped() {
        // A peer without a reader, a resume point or any events.
        var getEmptyState = new RpcMethod<Boolean, Boolean>(
                "ingest.getState",
                TrafficClass.CONTROL,
                RpcMethod.ACKNOWLEDGEMENT,
                new Codec<>(
                        (unused, writer) -> writer.writeBoolean(false)
                                .writeBoolean(false)
                                .writeBoolean(false)
                                .writeVarLong(0),
                        reader -> true));
        try (Rpc peerRpc = Rpc.start(RpcSettings.forLoopback(0))) {
            var heartbeatCount = new AtomicInteger();
            peerRpc.register(getEmptyState, request -> {
                heartbeatCount.incrementAndGet();
                return CompletableFuture.completedFuture(true);
            });
            var peer = new Member(new NodeId("node-2"), peerRpc.getAddress());
            addStream();
            metadata.update((view, changes) -> {
                changes.put(
                        NodeRecord.TABLE.getKey(peer.id()),
                        NodeRecord.createActive(peer.id(), peerRpc.getAddress(), "zone", Set.of(Role.values())));
                changes.put(
                        SpoolPlacement.KEY,
                        new SpoolPlacement(List.of(new Member(NODE_ID, rpc.getAddress()), peer), List.of()));
            });
            IngestService service = startService(null);
            await().atMost(TIMEOUT).until(() -> heartbeatCount.get() >= 3);

            rpc.getEventLoops().shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();

            assertThat(CompletableFuture.runAsync(service::close)).succeedsWithin(TIMEOUT);
        }
    }

    /** Returns the IDs of the initial, the verified and the unverified segment. */
    private List<Long> waitForUnverifiedSegment() {
        return await().atMost(TIMEOUT)
                .until(directory::listSegments, ids -> ids.size() >= initialSegmentIds.size() + 2);
    }

    /** Records up to counter 30 in the verified generation 1, and up to 40 in the unverified generation 2. */
    private IngestService recordUnverifiedEvents() {
        addStream();
        placeSpool();
        isConnectionVerified = true;
        IngestService service = startService(null);
        recordEventsUpTo(30);
        await().atMost(TIMEOUT).until(() -> !initialSegmentIds.containsAll(directory.listSegments()));
        isConnectionVerified = false;
        connectionGeneration = 2;
        recordEventsUpTo(40);
        lastSourceCounter = 0;
        return service;
    }

    /** Records up to counter 30 in generation 1. The initial segment ends at counter 20. */
    private IngestService recordEventsWithoutQuorum() {
        addStream();
        placeSpool();
        lastSourceCounter = 30;
        IngestService service = startService();
        recordEventsUpTo(30);
        return service;
    }

    /** Runs the regular service on a new, verified connection, through which the source delivers no event again. */
    private void joinClusterAfterReconnection() {
        lastSourceCounter = 1;
        connectionGeneration = 3;
        isConnectionVerified = true;
        startService(null).close();
    }

    private void recordEventsUpTo(long counter) {
        lastSourceCounter = counter;
        await().atMost(TIMEOUT).until(() -> lastRecordedCounter == counter);
    }

    private long fetchLastServedCounter() {
        return rpc.call(rpc.getAddress(), SpoolMethods.GET_STATUS, true, TIMEOUT)
                .join()
                .lastCounter();
    }

    private ChangeCursor openCursor(ResumeToken token) {
        return new ChangeCursor() {
            private long deliveredCounter = LongStream.rangeClosed(1, 50)
                    .filter(counter -> createEvent(counter).token().equals(token))
                    .findFirst()
                    .orElseThrow();

            @Override
            public List<ChangeEvent> fetchBatch(long targetBytes) {
                // The reader starts a fetch only after it has recorded the previous batch.
                lastRecordedCounter = deliveredCounter;
                List<ChangeEvent> events = LongStream.rangeClosed(deliveredCounter + 1, lastSourceCounter)
                        .<ChangeEvent>mapToObj(ProvisionalSpoolTest::createEvent)
                        .toList();
                deliveredCounter += events.size();
                return events;
            }

            @Override
            public void close() {}
        };
    }

    private static ChangeEvent.SentinelChange createEvent(long counter) {
        return new ChangeEvent.SentinelChange(
                new ResumeToken(Bytes.fromUtf8("token-" + counter)),
                new SentinelDocument(1, counter, counter, List.of(), List.of()).toBytes());
    }

    private void assertNothingStarted() {
        assertThat(hasStartedSpool).isFalse();
        assertThat(directory.listSegments()).containsExactlyInAnyOrderElementsOf(initialSegmentIds);
    }

    private IngestService startService() {
        return startService(metadata.getView());
    }

    private IngestService startService(MetadataView unconfirmedMetadata) {
        return startService(unconfirmedMetadata, rpc);
    }

    private IngestService startService(MetadataView unconfirmedMetadata, Rpc nodeRpc) {
        Source source = Reflection.newProxy(Source.class, (proxy, method, arguments) -> {
            if (method.getName().equals("getConnectionGeneration")) {
                return connectionGeneration;
            }
            if (lastSourceCounter == 0) {
                throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The test has no source.");
            }
            return switch (method.getName()) {
                case "openSharedCursor" -> openCursor((ResumeToken) arguments[3]);
                case "writeMarker" -> markers.put(arguments[0], arguments[1]);
                case "hasMarker" -> arguments[1].equals(markers.get(arguments[0]));
                case "deleteMarker" -> markers.remove(arguments[0]);
                default -> createEvent(lastSourceCounter).document();
            };
        });
        return new IngestService(
                new ClusterClient(NODE_ID, nodeRpc, metadata, nodeId -> true),
                (code, shardId, message) -> {},
                meters,
                new TraceLog(),
                failure -> {},
                source,
                Reflection.newProxy(
                        SentinelClient.class,
                        (proxy, method, arguments) ->
                                method.getName().equals("isConnectionVerified") ? isConnectionVerified : refusal),
                IngestSettings.createDefault(path, "app"),
                new SpoolSettings(TIMEOUT, TIMEOUT, TIMEOUT, 1 << 20, SpoolSettings.SEGMENT_BYTES),
                unconfirmedMetadata);
    }

    private void addStream() {
        var id = new ShardId(1L << 44);
        String rules = "{config: {edition: 3}, streams: {s: {query: 'SELECT _id AS id FROM jobs'}}}";
        metadata.update((view, changes) -> changes.put(
                StreamRecord.TABLE.getKey(id), new StreamRecord(id.getStreamId(), "north", 1, rules, false)));
    }

    private void placeSpool() {
        metadata.update((view, changes) -> changes.put(
                SpoolPlacement.KEY, new SpoolPlacement(List.of(new Member(NODE_ID, rpc.getAddress())), List.of())));
    }

    private void recordSegment(long firstCounter) {
        var spool = new Spool(directory);
        var recorder = new SegmentRecorder(
                spool,
                CollectionFilter.of(Set.of("jobs"), Set.of()),
                null,
                SpoolSettings.SEGMENT_BYTES,
                new Random(firstCounter));
        recorder.recordEvents(
                LongStream.range(firstCounter, firstCounter + 20)
                        .<ChangeEvent>mapToObj(ProvisionalSpoolTest::createEvent)
                        .toList(),
                0);
        recorder.closeRecorder();
        spool.flushSegments();
    }
}
