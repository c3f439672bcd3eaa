package io.sentinelsync.replicator.leader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.Counter;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.raft.RaftError;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.StreamStateMachine;
import io.sentinelsync.replicator.protocol.ChunkComparison;
import io.sentinelsync.replicator.protocol.KeyProbe;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.replicator.protocol.RevisionLayout;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.replicator.protocol.StreamHealth;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.replicator.scan.ScanClient;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.RoundReports;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.ObservedRequest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link StreamProtocol} for one term and performs its effects. This object's monitor serializes the calls, which
 * come from the fetch thread and from the stream's executor, never from an I/O thread.
 */
public final class StreamLeader extends ProtocolDriver implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StreamLeader.class);
    private static final int TIMERS_PER_POSITION_REPORT = 10;

    /** One input of the protocol. */
    public interface ProtocolCall {
        void applyTo(StreamProtocol protocol, long nowNanos);
    }

    private final ReplicatorContext context;
    private final ShardId shardId;
    private final String ruleSet;
    private final StreamSource source;
    private final CursorRouter router;
    private final ScanClient scans;
    private final Counter roundResults;
    private final ReplicatedLog log;
    private final StreamStateMachine stateMachine;
    private final ScheduledExecutorService executor;
    private final StreamProtocol protocol;

    @GuardedBy("this")
    private final ConfirmationTracer tracer;

    @GuardedBy("this")
    private final PageReservations pages;

    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    @GuardedBy("this")
    private @Nullable ChangeFetcher fetcher;

    @GuardedBy("this")
    private long timerCount;

    @GuardedBy("this")
    private boolean hasLoggedFailure;

    private volatile long deliveredAtNanos = System.nanoTime();
    private volatile StreamHealth health = StreamHealth.INITIAL;

    /** Must be called on {@code executor}, which has one thread; the leader starts with its next task. */
    public StreamLeader(
            ReplicatorContext context,
            StreamRecord stream,
            ShardId shardId,
            StreamSource source,
            ReplicatedLog log,
            StreamStateMachine stateMachine,
            AppliedState initialState,
            IndexReader index,
            ScheduledExecutorService executor) {
        this.context = context;
        this.source = source;
        this.log = log;
        this.stateMachine = stateMachine;
        this.executor = executor;
        router = source.createRouter();
        pages = new PageReservations(context.resources().getScanBudget());
        roundResults = context.meters().counter("sentinelsync.replicator.round.results");
        scans = new ScanClient(source.getStreamRules().id(), shardId, context.scans());
        this.shardId = shardId;
        ruleSet = stream.ruleSet();
        tracer = new ConfirmationTracer(context, stream);
        var random = new SplittableRandom(new SecureRandom().nextLong());
        protocol = new StreamProtocol(
                shardId,
                stream.ruleSet(),
                context.settings(),
                updateShare(),
                initialState,
                index,
                random,
                this,
                System.nanoTime());
        int revision = source.getStreamRules().revision();
        if (revision != initialState.progress().rules().applied()) {
            protocol.replaceUnknownRules(revision, System.nanoTime());
        }
        Future<?> timer = PeriodicTasks.scheduleTask(
                executor,
                () -> callProtocol((unused, nowNanos) -> handleTimer(nowNanos)),
                0,
                StreamProtocol.TIMER_PERIOD.toNanos(),
                NANOSECONDS);
        Futures.onCompletion(termination, (unused, failure) -> timer.cancel(false));
    }

    /** Completes when the leader has stopped: normally after {@link #close} or a change of rules, otherwise with the failure. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Returns the health as of the last timer period. */
    /** Returns when the last events were delivered, or else when this leader was created. */
    public long getDeliveredAtNanos() {
        return deliveredAtNanos;
    }

    public StreamHealth getHealth() {
        return health;
    }

    /** Returns whether the stream reads the spools, not a cursor of its own. */
    public boolean usesSpools() {
        return router.usesSpools();
    }

    /** Changes the stream's rules in place if {@code stream} has later ones. */
    public void observeRules(StreamRecord stream) {
        source.findRulesChange(stream)
                .ifPresent(change -> callProtocol((unused, nowNanos) ->
                        requestRulesChange(shardId, stream.getLatestRules().id(), change, nowNanos)));
    }

    /** Makes {@code call} unless the leader has stopped. An exception stops it, because its state is then unknown. */
    public synchronized void callProtocol(ProtocolCall call) {
        if (termination.isDone()) {
            return;
        }
        try {
            call.applyTo(protocol, System.nanoTime());
            pages.releaseFinished(protocol);
        } catch (RuntimeException | Error e) {
            stopLeader(e);
        }
    }

    @Override
    public void close() {
        stopLeader(null);
    }

    @Override
    public synchronized void openCursor(long cursorId, @Nullable ResumePoint start) {
        fetcher = new ChangeFetcher(cursorId, start, router, source, context.resources(), this);
        reportOutcome(
                CompletableFuture.runAsync(fetcher, context.resources().getBlockingPool()),
                (unused, nowNanos) -> {},
                (failure, nowNanos) -> protocol.onCursorFailed(cursorId, failure, nowNanos));
    }

    @Override
    public synchronized void closeCursor() {
        if (fetcher != null) {
            fetcher.stop();
            fetcher = null;
            notifyAll();
        }
    }

    @Override
    public synchronized void compareChunk(long scanId, ChunkComparison comparison) {
        if (!protocol.isOversized(comparison)) {
            super.compareChunk(scanId, comparison);
            return;
        }
        reportOutcome(
                pages.reservePage(scanId, comparison.getDigest().rowBytes()),
                (unused, nowNanos) -> {
                    if (protocol.areMergesPaused()) {
                        // The page would stay in memory for the whole pause.
                        protocol.onChunkFailed(
                                scanId,
                                new ServiceException(
                                        ReplicatorError.SCAN_ROWS_EXPIRED, "The stream has paused its scans."),
                                nowNanos);
                    } else if (protocol.hasUnmergedPage(scanId)) {
                        super.compareChunk(scanId, comparison);
                    }
                },
                (failure, nowNanos) -> stopLeader(failure));
    }

    @Override
    public void requestBarrier(long nonce) {
        context.sentinel().requestBarrier(shardId, nonce);
    }

    @Override
    public CollectionFilter getCollectionFilter() {
        return source.getFilter();
    }

    @Override
    public void registerExpectation(CatalogExpectation expectation) {
        context.sentinel()
                .registerExpectation(new Registration(context.cluster().nodeId(), shardId, ruleSet, expectation));
    }

    @Override
    public RoundReport findRoundReport(long bumpNonce) {
        RoundReport report = getRoundReports().findReport(bumpNonce);
        if (!report.result().heldHashes().isEmpty()) {
            roundResults.increment();
        }
        return report;
    }

    RoundReports getRoundReports() {
        return context.sentinel().getRoundReports();
    }

    @Override
    public void requestRound(long nonce) {
        context.sentinel().requestRound(shardId, nonce);
    }

    @Override
    public void repeatRequest(ObservedRequest request) {
        context.sentinel().requestCheckpoint(ruleSet, request.userKey(), request.nonce());
    }

    @Override
    public void reportDamage(long epoch, String reason) {
        context.sentinel().reportDamage(epoch, reason);
    }

    @Override
    public void pollCollections(long pollId, Set<String> knownNames) {
        reportOutcome(
                CompletableFuture.supplyAsync(
                        () -> source.pollCollections(knownNames, scans),
                        context.resources().getBlockingPool()),
                (poll, nowNanos) -> protocol.onPollCompleted(pollId, poll, nowNanos),
                (failure, nowNanos) -> protocol.onPollFailed(pollId, failure, nowNanos));
    }

    @Override
    public void pollStagedCollections(long pollId, Map<String, DocumentKey> keys, Predicate<String> needsRanges) {
        reportStagedPoll(
                pollId,
                CompletableFuture.supplyAsync(
                        () -> source.pollStagedCollections(keys, needsRanges, scans),
                        context.resources().getBlockingPool()));
    }

    @Override
    public RevisionLayout getRevisionLayout() {
        return source.getLayout();
    }

    @Override
    public void probeKeys(KeyProbe probe) {
        reportOutcome(
                CompletableFuture.supplyAsync(
                        () -> probe.compareKeys(context.source()::findMissingKeys),
                        context.resources().getBlockingPool()),
                (result, nowNanos) -> protocol.onProbeCompleted(result, nowNanos),
                (failure, nowNanos) -> protocol.onProbeFailed(failure));
    }

    @Override
    public void checkCatalog(long checkId, Map<String, DocumentKey> keys) {
        reportOutcome(
                CompletableFuture.supplyAsync(
                        () -> source.checkCatalog(keys), context.resources().getBlockingPool()),
                (reply, nowNanos) -> protocol.onCheckCompleted(checkId, reply, nowNanos),
                (failure, nowNanos) -> protocol.onCheckFailed(checkId, failure, nowNanos));
    }

    @Override
    public synchronized void recordAnswer(ObservedRequest request) {
        tracer.recordAnswer(request);
    }

    @Override
    public synchronized void appendEntry(Bytes entry, boolean answersRequests) {
        CompletableFuture<Bytes> result = log.append(entry);
        tracer.recordAppend(result, answersRequests);
        reportOutcome(result, this::handleAppendResult, (failure, nowNanos) -> stopLeader(failure));
    }

    @Override
    public void scheduleTimer(long deadlineNanos) {
        PeriodicTasks.scheduleOnce(
                executor, () -> callProtocol(StreamProtocol::onTimer), deadlineNanos - System.nanoTime(), NANOSECONDS);
    }

    @Override
    public void restartLeader() {
        close();
    }

    @Override
    public void recordEvent(Reason event) {
        context.recordEvent(shardId, event);
    }

    @Override
    public boolean hasFeatureLevel7() {
        return context.cluster().metadata().getView().isEnabled(FeatureLevel.LEVEL_7);
    }

    @Override
    public boolean hasFeatureLevel6() {
        return context.cluster().metadata().getView().isEnabled(FeatureLevel.LEVEL_6);
    }

    @Override
    public boolean isRecoveryUnverified() {
        return log.isRecoveryUnverified();
    }

    @Override
    public void confirmRecovery() {
        log.markRecoveryVerified();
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

    IndexOverlay.Prefetch openPrefetch() {
        return protocol.openPrefetch();
    }

    synchronized void deliverEvents(
            long cursorId, List<StreamEvent> events, IndexOverlay.Prefetch prefetch, long fetchedAtNanos) {
        deliveredAtNanos = System.nanoTime();
        tracer.recordEvents(events, fetchedAtNanos);
        callProtocol((unused, nowNanos) -> protocol.onEvents(cursorId, events, prefetch, nowNanos));
    }

    synchronized void awaitAppendCapacity(ChangeFetcher caller) throws InterruptedException {
        while (!caller.isStopped() && !protocol.hasAppendCapacity()) {
            wait();
        }
    }

    synchronized boolean hasAppendCapacity() {
        return protocol.hasAppendCapacity();
    }

    /** Waits until the uncommitted entries fit in the stream's share. Unlike {@link #awaitAppendCapacity}, it ignores a pause. */
    synchronized void awaitExcessCommitted(ChangeFetcher caller) throws InterruptedException {
        while (!caller.isStopped() && protocol.exceedsAppendLimit()) {
            wait();
        }
    }

    private synchronized void handleTimer(long nowNanos) {
        protocol.setLimits(updateShare());
        protocol.onTimer(nowNanos);
        health = protocol.getHealth(nowNanos);
        if (timerCount++ % TIMERS_PER_POSITION_REPORT == 0) {
            reportPosition(stateMachine.getState().progress());
        }
        // A pause for storage ends without a commit, so the fetch thread must check its capacity again.
        notifyAll();
    }

    private synchronized void handleAppendResult(Bytes result, long nowNanos) {
        if (!result.equals(StreamStateMachine.ACCEPTED)) {
            throw new ServiceException(
                    RaftError.NOT_LEADER, "The entry was rejected because another entry preceded it.");
        }
        protocol.onEntryCommitted(nowNanos);
        notifyAll();
    }

    @Override
    protected <T> void reportOutcome(
            CompletableFuture<T> future, ObjLongConsumer<T> onSuccess, ObjLongConsumer<Throwable> onFailure) {
        Futures.onCompletion(
                future,
                (value, failure) -> callProtocol((unused, nowNanos) -> {
                    if (failure == null) {
                        onSuccess.accept(value, nowNanos);
                    } else if (ServiceException.unwrapFailure(failure) instanceof Error error) {
                        throw error;
                    } else {
                        logUnexpectedFailure(failure);
                        onFailure.accept(ServiceException.unwrapFailure(failure), nowNanos);
                    }
                }),
                executor);
    }

    /** Status shows the message of a failure that lasts; one without a code also needs its stack trace, once. */
    private synchronized void logUnexpectedFailure(Throwable failure) {
        if (!hasLoggedFailure && !(ServiceException.unwrapFailure(failure) instanceof ServiceException)) {
            hasLoggedFailure = true;
            LOG.error("{}: A read for streamId={} failed and is repeated.", CoreError.INTERNAL_ERROR, shardId, failure);
        }
    }

    private ResourceLimits updateShare() {
        return context.resources()
                .updateShare(shardId, stateMachine.getState().head().hasIncompleteSnapshot());
    }

    private synchronized void stopLeader(@Nullable Throwable failure) {
        if (termination.isDone()) {
            return;
        }
        closeCursor();
        pages.releaseAll();
        context.resources().releaseShare(shardId);
        if (failure == null) {
            termination.complete(null);
        } else {
            termination.completeExceptionally(failure);
        }
    }
}
