package io.sentinelsync.simulation;

import com.google.common.collect.ContiguousSet;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.ingest.protocol.AsyncSource;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.leader.ProtocolDriver;
import io.sentinelsync.replicator.leader.RoundAwaitingCursor;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.protocol.ChunkComparison;
import io.sentinelsync.replicator.protocol.CollectionPoll;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.replicator.protocol.EvaluatedDocument;
import io.sentinelsync.replicator.protocol.KeyProbe;
import io.sentinelsync.replicator.protocol.RevisionLayout;
import io.sentinelsync.replicator.protocol.RulesChange;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.replicator.scan.ScanClient;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.RoundReports;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.RoundResult;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs the production {@link StreamProtocol}, with its effects on the model source and log. */
final class ModelLeader extends ProtocolDriver implements AsyncSource {
    final StreamProtocol protocol;

    /** The catalog checks that this leader has started itself. */
    int checkCount;

    boolean failsPolls;

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelStream stream;
    private final ModelRules rules;
    private final ModelProcess process;
    private final CursorRouter router;
    private final ScanClient scans;
    private final RoundReports roundReports;
    private final DocumentEvaluator evaluator;
    private final Deque<Bytes> entriesInFlight = new ArrayDeque<>();
    private final List<Operation> withheldOperations = new ArrayList<>();
    private final long electedAtSequence;
    private final RandomGenerator probeRandom;
    private final Set<Long> registeredHashes = new HashSet<>();
    private CompletableFuture<Void> lastRegistration;
    private long lastEntryHash;
    private long currentCursorId;
    private ModelSource.Cursor cursor;
    private AsyncCursor routedCursor;

    ModelLeader(Simulation simulation, ModelStream stream) {
        this.simulation = simulation;
        this.stream = stream;
        loop = simulation.loop;
        roundReports = new RoundReports(loop::scheduleTask);
        process = new ModelProcess(simulation, simulation.getWorkerOfLeaders().id);
        rules = stream.revisions.get(Math.max(
                stream.oldestKnownRevision, stream.getProgress().rules().applied()));
        router = new CursorRouter(stream.shardId, rules.id(), rules.getCursorFilter(), this, process);
        electedAtSequence = simulation.source.getLastCommit().sequence;
        probeRandom = new SplittableRandom(loop.getNanos());
        lastEntryHash = stream.getState().head().position().hash();
        scans = new ScanClient(rules.id(), stream.shardId, process);
        evaluator = rules.createEvaluator(simulation.metadata)
                .withShard(stream.shardId)
                .withEpochExtension(
                        (event, latest) -> stream.isRecoveryUnverified ? simulation.adoptLostCounters(event) : latest);
        protocol = new StreamProtocol(
                stream.shardId,
                Simulation.RULE_SET,
                simulation.getSettings(),
                simulation.limits,
                stream.getState(),
                stream,
                loop.getRandom(),
                this,
                loop.getNanos());
        if (rules.revision() != stream.getProgress().rules().applied()) {
            protocol.replaceUnknownRules(rules.revision(), loop.getNanos());
        }
        sendToLeader(this::handlePeriodicTimer);
    }

    /** Entries that the leader has already sent can still commit. */
    void crashLeader() {
        process.crashProcess();
        closeCursor();
    }

    boolean isCrashed() {
        return process.isCrashed();
    }

    /** Does nothing if the stream is sealed by the time that the leader runs. */
    void requestResnapshot() {
        runOnLeader(nowNanos -> {
            if (!protocol.isRetired()) {
                protocol.requestResnapshot(() -> {}, nowNanos);
            }
        });
    }

    void pauseLeader(Duration duration) {
        process.pauseProcess(duration);
    }

    boolean usesSpools() {
        return router.usesSpools();
    }

    boolean skipEvents() {
        return cursor != null && cursor.skipEvents();
    }

    /** Runs {@code action} as soon as the leader is not paused, unless it has crashed. */
    void runOnLeader(LongConsumer action) {
        process.runTask(() -> action.accept(loop.getNanos()));
    }

    @Override
    public void openCursor(long cursorId, ResumePoint start) {
        currentCursorId = cursorId;
        reportOutcome(
                router.openCursor(start),
                (opened, nowNanos) -> {
                    protocol.onCursorOpened(cursorId, nowNanos);
                    fetchBatch(cursorId, new RoundAwaitingCursor(opened, roundReports));
                },
                (failure, nowNanos) -> protocol.onCursorFailed(cursorId, failure, nowNanos));
    }

    @Override
    public CompletableFuture<AsyncCursor> openCursor(ShardId owner, CollectionFilter filter, ResumeToken token) {
        stream.directCursorCount++;
        return process.openSourceCursor(filter, token, opened -> cursor = opened);
    }

    @Override
    public CompletableFuture<?> checkCollections(CollectionFilter filter) {
        return process.callSource(() -> {
            simulation.source.checkAvailable();
            return null;
        });
    }

    @Override
    public CompletableFuture<ParsedSentinel> readSentinel() {
        return process.callSource(() -> {
            simulation.source.checkAvailable();
            return SentinelDocument.parse(simulation.source.getLastCommit().sentinel);
        });
    }

    @Override
    public void closeCursor() {
        currentCursorId = 0;
        if (routedCursor != null) {
            routedCursor.close();
        }
    }

    @Override
    public void requestBump() {
        requestBarrier(0);
    }

    @Override
    public void requestBarrier(long nonce) {
        simulation.sendStamp(new Stamp.Barrier(stream.shardId, nonce));
    }

    @Override
    public CollectionFilter getCollectionFilter() {
        return rules.collections();
    }

    @Override
    public void registerExpectation(CatalogExpectation expectation) {
        registeredHashes.add(expectation.getHash());
        roundReports.expectReports();
        lastRegistration = simulation.sendRegistration(
                new Registration(process.getNodeId(), stream.shardId, Simulation.RULE_SET, expectation));
    }

    @Override
    public void repeatRequest(ObservedRequest request) {
        simulation.sendStamp(new Stamp.CheckpointRequest(Simulation.RULE_SET, request.userKey(), request.nonce()));
    }

    @Override
    public void requestRound(long nonce) {
        // Both messages use one connection.
        lastRegistration.thenRun(
                () -> simulation.sendStamp(Stamp.CheckpointRequest.createRoundRequest(stream.shardId, nonce)));
    }

    @Override
    public boolean hasFeatureLevel6() {
        return simulation.hasFeatureLevel6;
    }

    @Override
    public boolean hasFeatureLevel7() {
        return simulation.hasFeatureLevel7;
    }

    @Override
    public void reportDamage(long epoch, String reason) {
        if (!simulation.drawMessageFault()) {
            simulation.writers.get(1).getUpdater().reportDamage(epoch, reason);
        }
    }

    @Override
    public void pollCollections(long pollId, Set<String> knownNames) {
        callSource(
                () -> {
                    if (failsPolls) {
                        throw new SourceException(SourceError.SOURCE_TIMEOUT, "The poll has timed out.");
                    }
                    return simulation.source.pollCollections(rules.collections(), knownNames);
                },
                (poll, nowNanos) -> protocol.onPollCompleted(pollId, poll, nowNanos),
                (failure, nowNanos) -> protocol.onPollFailed(pollId, failure, nowNanos));
    }

    @Override
    public void pollStagedCollections(long pollId, Map<String, DocumentKey> keys, Predicate<String> needsRanges) {
        reportStagedPoll(pollId, process.callSource(() -> {
            simulation.beforeStagedPoll.run();
            CollectionPoll poll = simulation.source.pollCollections(rules.getCursorFilter(), Set.of(), keys);
            return new CollectionPoll(
                    poll.sentinel(),
                    poll.collections(),
                    poll.ranges().stream()
                            .filter(range -> needsRanges.test(range.collection()))
                            .filter(range -> simulation.defect != Defect.STAGED_SCAN_HAS_NO_RANGES)
                            .toList(),
                    poll.hasSilentChanges(),
                    poll.postImageTimeout(),
                    poll.collectionsWithoutKey());
        }));
    }

    @Override
    public RevisionLayout getRevisionLayout() {
        return rules.createLayout();
    }

    /** Probes run throughout every scenario. Their delays have their own generator, so they shift no other random draw. */
    @Override
    public void probeKeys(KeyProbe probe) {
        loop.scheduleTask(drawProbeDelay(), () -> {
            try {
                KeyProbe.Result result = probe.compareKeys(
                        (collection, keys) -> simulation.source.findMissingKeys(collection, keys, probeRandom));
                process.scheduleTask(
                        drawProbeDelay().toNanos(), () -> protocol.onProbeCompleted(result, loop.getNanos()));
            } catch (SourceException e) {
                process.scheduleTask(drawProbeDelay().toNanos(), () -> protocol.onProbeFailed(e));
            }
        });
    }

    @Override
    public void checkCatalog(long checkId, Map<String, DocumentKey> keys) {
        checkCount++;
        callSource(
                () -> simulation.source.checkCatalog(rules.collections(), keys),
                (reply, nowNanos) -> protocol.onCheckCompleted(checkId, reply, nowNanos),
                (failure, nowNanos) -> protocol.onCheckFailed(checkId, failure, nowNanos));
    }

    @Override
    public void recordAnswer(ObservedRequest request) {}

    @Override
    public void appendEntry(Bytes entry, boolean answersRequests) {
        entriesInFlight.add(simulation.defect.changesEntries() ? introduceDefect(LogEntry.decode(entry)) : entry);
        loop.sendMessage(this::commitOldestEntry);
    }

    @Override
    public void scheduleTimer(long deadlineNanos) {
        loop.scheduleTask(Duration.ofNanos(deadlineNanos - loop.getNanos()), () -> runOnLeader(protocol::onTimer));
    }

    @Override
    public void recordEvent(Reason event) {
        stream.events.add(event);
    }

    @Override
    public boolean isRecoveryUnverified() {
        return stream.isRecoveryUnverified && simulation.defect != Defect.RECOVERY_KEEPS_EARLIER_RECORDS;
    }

    @Override
    public void confirmRecovery() {
        stream.checker.checkCheckpointFollows(electedAtSequence);
        stream.isRecoveryUnverified = false;
    }

    @Override
    protected StreamProtocol getProtocol() {
        return protocol;
    }

    @Override
    protected CursorRouter getRouter() {
        return router;
    }

    @Override
    protected ScanClient getScans() {
        return scans;
    }

    private Duration drawProbeDelay() {
        return Duration.ofMillis(probeRandom.nextInt(probeRandom.nextInt(10) == 0 ? 400 : 4));
    }

    private void handlePeriodicTimer(long nowNanos) {
        protocol.observeRuleSet(simulation.checkpointLowerBound, 0);
        protocol.observeEpoch(simulation.metadata.getLocalEpoch().epoch());
        for (ModelStream other : simulation.streams) {
            if (!other.id.equals(stream.id) && loop.drawChance(0.1)) {
                protocol.observeRuleSet(0, other.getProgress().checkpointId());
            }
        }
        ModelRules latest = stream.getLatestRules();
        if (latest.revision() > rules.revision() && loop.drawChance(0.5)) {
            boolean includesSwitch = rules.staged() != null && stream.revisions.contains(rules.staged());
            ModelRules base = includesSwitch ? rules.staged() : rules;
            requestRulesChange(
                    stream.shardId,
                    latest.id(),
                    new RulesChange(
                            latest.revision(),
                            latest.revision() + 1,
                            collection -> base.differsIn(latest, collection)
                                    && simulation.defect != Defect.RULES_CHANGE_HAS_NO_SCOPE,
                            includesSwitch,
                            latest.staged() == null ? 0 : latest.revision() + 2),
                    nowNanos);
        }
        protocol.onTimer(nowNanos);
        if (!simulation.spools.isEmpty() && loop.drawChance(0.1)) {
            reportPosition(stream.getProgress());
        }
        loop.scheduleTask(StreamProtocol.TIMER_PERIOD, () -> runOnLeader(this::handlePeriodicTimer));
    }

    private void fetchBatch(long cursorId, AsyncCursor opened) {
        if (cursorId != currentCursorId) {
            opened.close();
            return;
        }
        routedCursor = opened;
        IndexOverlay.Prefetch prefetch = protocol.openPrefetch();
        reportOutcome(
                opened.fetchBatch(Math.max(
                                simulation.fetchBytes, 64L << loop.getRandom().nextInt(10)))
                        .thenApply(batch -> {
                            List<StreamEvent> events = evaluator.evaluateEvents(batch.events());
                            StreamEvent.prefetchRecords(events, prefetch);
                            return Map.entry(events, batch.hasAdvanced());
                        }),
                (evaluated, nowNanos) -> {
                    List<StreamEvent> events = evaluated.getKey();
                    if (simulation.defect == Defect.EVENT_APPLIED_TWICE
                            && !events.isEmpty()
                            && events.get(0) instanceof EvaluatedDocument
                            && loop.drawChance(0.05)) {
                        events.add(0, events.get(0));
                    }
                    if (evaluated.getValue()) {
                        protocol.onCursorAdvanced(cursorId, nowNanos);
                    }
                    if (simulation.defect == Defect.SCOPE_NAMES_OTHER_COLLECTION) {
                        events.replaceAll(ModelLeader::replaceScope);
                    }
                    protocol.onEvents(cursorId, events, prefetch, nowNanos);
                    prefetch.close();
                    fetchBatch(cursorId, opened);
                },
                (failure, nowNanos) -> {
                    prefetch.close();
                    protocol.onCursorFailed(cursorId, failure, nowNanos);
                });
    }

    /** The log can lose an entry while later ones pass, repeat an entry later, or lose the result. */
    private void commitOldestEntry() {
        Bytes entry = entriesInFlight.remove();
        boolean isLost = (process.isCrashed() && loop.drawChance(0.5))
                || (simulation.drawMessageFault() && loop.drawChance(0.1));
        boolean isAccepted = !isLost && stream.commitEntry(entry);
        if (simulation.drawMessageFault()) {
            loop.sendMessage(() -> stream.commitEntry(entry));
        }
        sendToLeader(isAccepted ? protocol::onEntryCommitted : nowNanos -> restartLeader());
    }

    @Override
    public void restartLeader() {
        crashLeader();
        if (stream.getLeader().equals(this)) {
            stream.electLeader();
        }
    }

    @Override
    public RoundReport findRoundReport(long bumpNonce) {
        RoundReport report = roundReports.findReport(bumpNonce);
        // The defect makes a report that lists any expectation of this leader appear to list the current one.
        return simulation.defect == Defect.UNSOUND_EXPECTATION_IS_ACCEPTED
                        && !Collections.disjoint(
                                registeredHashes, report.result().heldHashes())
                ? new RoundReport(
                        report.counter(),
                        report.nonce(),
                        new RoundResult(ContiguousSet.closed(Long.MIN_VALUE, Long.MAX_VALUE), Set.of()),
                        report.order())
                : report;
    }

    void receiveReport(NodeId recipient, RoundReport report) {
        if (recipient.equals(process.getNodeId())) {
            roundReports.addReport(report);
        }
    }

    private static StreamEvent replaceScope(StreamEvent event) {
        return event instanceof StreamEvent.Discontinuity discontinuity
                        && !discontinuity.collections().isEmpty()
                ? new StreamEvent.Discontinuity(discontinuity.reason(), List.of("other"), false, false)
                : event;
    }

    @SuppressWarnings("unchecked") // Only a page is replaced, by another page.
    private <T> T introduceDefectInResult(T result) {
        if (simulation.defect != Defect.COMPARISON_IGNORES_HASHES || !(result instanceof ChunkComparison.Page page)) {
            return result;
        }
        List<ChunkComparison.Difference> differences = new ArrayList<>(page.differences());
        differences.removeIf(difference -> difference.previous() != null && difference.current() != null);
        return (T) new ChunkComparison.Page(differences, page.end());
    }

    private Bytes introduceDefect(LogEntry entry) {
        List<Operation> operations = new ArrayList<>(withheldOperations);
        operations.addAll(entry.operations());
        withheldOperations.clear();
        if (simulation.defect == Defect.MISSING_REMOVE) {
            operations.removeIf(operation -> operation.kind() == Operation.Kind.REMOVE && loop.drawChance(0.05));
        } else if (simulation.defect == Defect.TOKEN_SAVED_BEFORE_EVENTS) {
            // The unpublished operations follow in the next entry, which goes unnoticed until a crash comes between.
            operations.stream()
                    .filter(operation -> operation.opId() > entry.progress().checkpointId())
                    .forEach(withheldOperations::add);
            operations.removeAll(withheldOperations);
        }
        Bytes encoded = new LogEntry(
                        lastEntryHash, entry.progress(), entry.requests(), operations, entry.indexChanges())
                .encode();
        lastEntryHash = encoded.computeHash();
        return encoded;
    }

    private <T> void callSource(Supplier<T> call, ObjLongConsumer<T> onSuccess, ObjLongConsumer<Throwable> onFailure) {
        reportOutcome(process.callSource(call), onSuccess, onFailure);
    }

    /** The delay lets entries commit between the prefetch of a batch and its delivery. */
    @Override
    protected <T> void reportOutcome(
            CompletableFuture<T> result, ObjLongConsumer<T> onSuccess, ObjLongConsumer<Throwable> onFailure) {
        result.whenComplete((value, failure) ->
                process.scheduleTask(loop.drawDuration(2).toNanos(), () -> {
                    if (failure == null) {
                        onSuccess.accept(introduceDefectInResult(value), loop.getNanos());
                    } else if (ServiceException.unwrapFailure(failure) instanceof ServiceException cause) {
                        onFailure.accept(cause, loop.getNanos());
                    } else {
                        process.reportDefect(failure);
                    }
                }));
    }

    private void sendToLeader(LongConsumer action) {
        loop.sendMessage(() -> runOnLeader(action));
    }
}
