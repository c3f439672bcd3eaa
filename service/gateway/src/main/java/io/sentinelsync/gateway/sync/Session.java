package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.RulesError;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.stream.CommonHead;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one sync stream, for every transport. It decides when to start a {@link CheckpointTransfer} and
 * from which stream. Public methods are thread-safe; the others run on the actor's executor.
 */
public final class Session {
    /** A session's state, its stream, and whether the gateway receives that stream's checkpoints. */
    public record Progress(String state, @Nullable StreamId stream, boolean isFeedLive) {}

    private static final int NO_REVISION = -1;

    private final RuleSetActor actor;
    private final AuthenticatedUser user;
    private final long userKey;
    private final SendShares.Share sendShare;
    private final int weight;
    private final int requestBytes;
    private final String clientId;
    private final SessionOutput output;
    private final BucketSelection selection;
    private final OriginMarkers markers;
    private final SessionCutover cutover;
    private final CheckpointProgress checkpoints;
    private final boolean reportsDataBuckets;
    private volatile SessionState state = SessionState.CONNECTING;
    private volatile @Nullable StreamView view;
    /** The revision of {@link #view} against which the token was checked. */
    private int authorizedRevision = NO_REVISION;
    /** Set if the user was routed to another stream since {@link #view} last served this session. */
    private boolean wasMisrouted;

    private @Nullable CheckpointTransfer transfer;
    private UserInspection.@Nullable Connection finalDescription;
    /** Set at once, so that no read starts while the release waits behind other background tasks. */
    private volatile boolean isCloseRequested;

    private long reservedBucketCount;
    /** The reservations of this session's lookups at its last resolution. */
    private long lookupBucketCount;

    private boolean isResponseScheduled;
    private boolean isResponseStarted;
    private boolean isBufferingLimited;
    private boolean isStarting = true;

    Session(RuleSetActor actor, AuthenticatedUser user, StreamRequest request, SessionOutput output) {
        this.actor = actor;
        this.user = user;
        this.userKey = user.computeUserKey();
        this.sendShare = actor.getEnvironment().sendShares().getShare(userKey);
        this.markers = new OriginMarkers(request.positions());
        this.cutover = new SessionCutover(this, actor.getRouter().getCutoverRequests());
        this.reportsDataBuckets = !request.positions().keySet().stream().allMatch(OriginMarkers::isMarker);
        this.weight = request.computeWeight();
        this.requestBytes = request.estimateRetainedBytes();
        this.clientId = request.clientId();
        this.output = output;
        this.selection = new BucketSelection(request);
        this.checkpoints =
                new CheckpointProgress(actor.getEnvironment().nanoClock().getAsLong());
    }

    /** Reports that the output has become writable. */
    public void resumeOutput() {
        actor.getScheduler().execute(() -> actor.getScheduler().scheduleSession(this));
    }

    /** Reports that the connection has ended. Completes with the session's last state. */
    public CompletableFuture<UserInspection.Connection> close() {
        isCloseRequested = true;
        return CompletableFuture.supplyAsync(
                () -> {
                    releaseResources();
                    return requireNonNull(finalDescription);
                },
                actor.getScheduler()::executeInBackground);
    }

    /** Ends the stream with {@code failure} and without a notice of expiry, so that an SDK reconnects only after its retry delay. */
    public void revokeAccess(ServiceException failure) {
        // Follows the session's registration, which is a background task too.
        actor.getScheduler().executeInBackground(() -> fail(failure));
    }

    public Progress getProgress() {
        StreamView currentView = view;
        return currentView == null
                ? new Progress(state.getLabel(), null, false)
                : new Progress(state.getLabel(), currentView.getStreamId(), currentView.isLive());
    }

    RuleSetActor getActor() {
        return actor;
    }

    RequestContext getRequestContext() {
        return selection.getContext();
    }

    SendShares.Share getSendShare() {
        return sendShare;
    }

    boolean hasSameClientId(Session other) {
        return !clientId.isEmpty() && clientId.equals(other.clientId);
    }

    int getWeight() {
        return weight;
    }

    long getReservedBucketCount() {
        return reservedBucketCount;
    }

    /** Reserves memory for the request and a bucket set of {@code bucketBytes}. Throws LIMIT_EXCEEDED if there is none. */
    void reserveMemory(long bucketBytes) {
        resizeReservation((requestBytes + bucketBytes) / BucketBudget.BYTES_PER_BUCKET);
    }

    List<BucketState> getLookups() {
        return selection.getLookups();
    }

    long getLookupBucketCount() {
        return lookupBucketCount;
    }

    /** Throws LIMIT_EXCEEDED if the rows of this session's lookups have grown beyond its user's limit. */
    void checkLookupMemory() {
        long previousCount = lookupBucketCount;
        lookupBucketCount = getLookups().stream()
                .mapToLong(BucketState::getReservedBucketCount)
                .sum();
        if (lookupBucketCount > previousCount) {
            actor.checkUserMemory(this, 0);
        }
    }

    void chargeWork(long workUnits) {
        actor.getWorkLimiter().chargeWork(userKey, workUnits);
    }

    public AuthenticatedUser getUser() {
        return user;
    }

    long getUserKey() {
        return userKey;
    }

    @Nullable
    StreamView getView() {
        return view;
    }

    CheckpointProgress getCheckpoints() {
        return checkpoints;
    }

    boolean isClosed() {
        return isCloseRequested || state == SessionState.CLOSED;
    }

    /** Returns true until the session has sent its first lines, or waits for something other than its first reads. */
    boolean isStarting() {
        return isStarting && !isClosed();
    }

    boolean isCurrent() {
        return state == SessionState.CURRENT;
    }

    /** Returns false if the session has no announced checkpoint with unsent data. */
    boolean leaseDownload() {
        return transfer != null && transfer.leasePendingBuckets();
    }

    boolean isConfirmationDue() {
        return checkpoints.isConfirmationDue();
    }

    /** Starts serving from {@code firstView}, at a checkpoint of at least {@code firstCheckpointId}. */
    void startSync(StreamView firstView, long firstCheckpointId, boolean needsCutover) {
        if (state == SessionState.CONNECTING) {
            state = SessionState.WAITING_FOR_CHECKPOINT;
            checkpoints.setMinimumCheckpointId(firstCheckpointId);
            if (needsCutover) {
                cutover.withholdOwnView();
            }
            initializeWriteCheckpoint(firstView);
            switchView(firstView);
            actor.getScheduler().scheduleSession(this);
        }
    }

    private void initializeWriteCheckpoint(StreamView firstView) {
        CutoverRequests cutoverRequests = actor.getRouter().getCutoverRequests();
        Optional<Long> awaitedNonce =
                reportsDataBuckets ? markers.findStoredNonce() : Optional.of(cutoverRequests.getNextNonce());
        awaitedNonce.ifPresent(nonce -> {
            markers.setCutoverNonce(nonce);
            cutoverRequests
                    .findCommittedCheckpointId(firstView, nonce)
                    .ifPresentOrElse(checkpoints::setFirstWriteCheckpointId, checkpoints::withholdWriteCheckpoint);
        });
    }

    OriginMarkers getMarkers() {
        return markers;
    }

    /** Reports that the stream of {@code awaitedView} has committed this session's cutover request at {@code checkpointId}. */
    void onCutoverCommitted(StreamView awaitedView, long checkpointId) {
        cutover.markCommitted(awaitedView);
        if (checkpoints.isWriteCheckpointWithheld()) {
            checkpoints.setFirstWriteCheckpointId(checkpointId);
            checkpoints.requireCheckpoint(checkpointId);
        }
        if (awaitedView == view && !checkpoints.hasAnswer() && !cutover.isOwnViewWithheld()) {
            awaitedView.schedulePaced(this);
        } else {
            actor.getScheduler().scheduleSession(this);
        }
    }

    void markMisrouted() {
        wasMisrouted = true;
        actor.getScheduler().scheduleSession(this);
    }

    void requireCheckpoint(long checkpointId) {
        checkpoints.requireCheckpoint(checkpointId);
        actor.getScheduler().scheduleSession(this);
    }

    void confirmCheckpoint(long checkpointId) {
        checkpoints.recordAnswer(checkpointId);
        requireCheckpoint(checkpointId);
    }

    /** Keeps the output from buffering so much of a download that an urgent row would wait behind it. */
    void limitBuffering() {
        if (!isBufferingLimited) {
            isBufferingLimited = true;
            output.limitBuffering();
        }
    }

    void sendLines(List<SyncLine> lines, boolean isBulk) {
        isStarting = false;
        startResponse();
        SessionOutput.Priority livePriority =
                isConfirmationDue() ? SessionOutput.Priority.CONFIRMATION : SessionOutput.Priority.LIVE;
        output.sendLines(lines, isBulk ? SessionOutput.Priority.BULK : livePriority);
    }

    /** Suspends the session until {@code read} ends. After a failure it continues at the stream's latest checkpoint. */
    <T> void awaitRead(CompletableFuture<T> read, Consumer<T> resultHandler) {
        state = SessionState.READING_STORAGE;
        resumeAfter(read, resultHandler);
    }

    void awaitResolution(CompletableFuture<BucketEvaluation> evaluation, Consumer<BucketEvaluation> resultHandler) {
        state = SessionState.RESOLVING_BUCKETS;
        resumeAfter(evaluation, resultHandler);
    }

    private <T> void resumeAfter(CompletableFuture<T> future, Consumer<T> resultHandler) {
        Futures.onCompletion(
                future,
                (result, failure) -> {
                    if (isClosed()) {
                        return;
                    }
                    state = SessionState.RETRYING_STORAGE;
                    if (failure != null) {
                        actor.getEnvironment().readFailureListener().accept(failure);
                        if (ServiceException.hasCode(failure, StorageError.READ_POINT_COMPACTED)) {
                            actor.getLeaseRenewer()
                                    .addSession(
                                            this,
                                            actor.getEnvironment().nanoClock().getAsLong());
                        }
                        abandonTransfer();
                        actor.getScheduler().scheduleReadRetry(this);
                        return;
                    }
                    // Continues at once, so that pages are always counted by a read queue or by the send budget.
                    runOrFail(() -> {
                        resultHandler.accept(result);
                        advanceTransfer(requireNonNull(view), requireNonNull(transfer));
                    });
                },
                actor.getScheduler());
    }

    /** Makes as much progress as possible. Harmless when there is nothing to do. */
    void advanceState() {
        if (state != SessionState.CONNECTING
                && state != SessionState.READING_STORAGE
                && state != SessionState.RESOLVING_BUCKETS
                && !isClosed()) {
            runOrFail(this::advanceAdmitted);
        }
    }

    void fail(ServiceException failure) {
        if (state != SessionState.CLOSED) {
            releaseResources();
            output.failResponse(failure);
        }
    }

    UserInspection.Connection describeConnection(boolean listsBuckets) {
        long nowNanos = actor.getEnvironment().nanoClock().getAsLong();
        return new UserInspection.Connection(
                actor.getName(),
                view == null ? null : view.getStreamId(),
                UserInspection.truncateText(clientId),
                output.describeTransport(),
                state == SessionState.CURRENT ? output.describeDelivery() : state.getLabel(),
                checkpoints.getCompletedCheckpointId(),
                NANOSECONDS.toMillis(nowNanos - checkpoints.getCompletedAtNanos()),
                view == null ? 0 : view.getHead().checkpointId(),
                listsBuckets
                        ? selection.getCursors().stream()
                                .map(BucketCursor::getClientName)
                                .toList()
                        : List.of(),
                selection.describeRequest());
    }

    private void runOrFail(Runnable step) {
        try {
            step.run();
            isStarting = isStarting
                    && (state == SessionState.LOADING_BUCKETS
                            || state == SessionState.READING_STORAGE
                            || !requireNonNull(view).hasHead());
            if (!isResponseStarted) {
                startResponseOnceResolved();
            }
        } catch (ServiceException e) {
            if (ServiceException.hasCode(e, GatewayError.LIMIT_EXCEEDED)
                    || ServiceException.hasCode(e, GatewayError.TOKEN_AUDIENCE_MISMATCH)) {
                fail(e);
                return;
            }
            boolean isClientError = ServiceException.hasCode(e, RulesError.INVALID_PARAMETERS);
            fail(new ServiceException(
                    isClientError ? GatewayError.INVALID_REQUEST : GatewayError.BUCKET_RESOLUTION_FAILED,
                    e.getMessage(),
                    e));
        } catch (RuntimeException e) {

            fail(ServiceException.from(e));
        }
    }

    /** Moves to {@code routedView} if its stream has committed the cutover request, and returns whether the session is on it. */
    private boolean followRouting(StreamView routedView) {
        boolean isCommitted = cutover.acceptCommit(routedView);
        if (routedView != view) {
            abandonTransfer();
            if (isCommitted) {
                switchView(routedView);
            }
        } else if (wasMisrouted) {
            wasMisrouted = false;
            if (actor.getRouter().mayHaveBypassed(this, routedView)) {
                abandonTransfer();
                // An earlier cutover request can precede the answer.
                cutover.withholdOwnView();
            }
        }
        boolean isServed = routedView == view && !cutover.isOwnViewWithheld();
        cutover.awaitRequest(!isServed || checkpoints.isWriteCheckpointWithheld() ? routedView : null);
        return isServed;
    }

    /**
     * Checks the token once for each stream and revision that serve it, and throws if they refuse it. Returns false if the
     * session must wait for a later head, against whose rules it is then checked.
     */
    private boolean authorizeHead(StreamView currentView) {
        CommonHead head = currentView.getHead();
        if (head.rules().published() != authorizedRevision) {
            if (currentView.hasSupersededRules()) {
                return false;
            }
            actor.getRouter().checkAccess(this, currentView, head.rules().published());
            authorizedRevision = head.rules().published();
        }
        return true;
    }

    private void advanceAdmitted() {
        StreamView selectedView = actor.getRouter().getRoutedView(this);
        if (!followRouting(selectedView)) {
            state = SessionState.WAITING_FOR_CHECKPOINT;
        } else if (!selectedView.isServable() || !authorizeHead(selectedView)) {
            state = SessionState.WAITING_FOR_CHECKPOINT;
            selectedView.awaitCheckpoint(this);
        } else if (!output.isWritable()) {
            state = SessionState.WAITING_FOR_CLIENT;
            if (isConfirmationDue()) {
                output.expediteLines();
            }
        } else if (!sendShare.allowsTransfer(isConfirmationDue())) {
            state = SessionState.WAITING_FOR_MEMORY;
            actor.getScheduler().scheduleRetry(this);
        } else if (!isWorkCharged() && !actor.getWorkLimiter().allowsWork(userKey)) {
            state = SessionState.THROTTLED;
            actor.getScheduler().scheduleRetry(this);
        } else {
            if (transfer != null && isSuperseded(transfer, selectedView)) {
                abandonTransfer();
            }
            advanceTransfer(
                    selectedView, transfer != null ? transfer : new CheckpointTransfer(this, selection, selectedView));
        }
    }

    /** Returns whether to continue at the checkpoint of the head of {@code currentView} instead of that of {@code current}. */
    private boolean isSuperseded(CheckpointTransfer current, StreamView currentView) {
        if (current.isStarted()) {
            // The next transfer would be throttled, and the download with it.
            return currentView.allowsPartialCheckpoints()
                    && actor.getWorkLimiter().allowsWork(userKey)
                    && current.tryInterrupt();
        }
        // If the head needs the same buckets, moving to it loses nothing and can save a storage read.
        return selection.isResolvedAt(
                currentView, currentView.getResolver(), currentView.getHead().checkpointId());
    }

    private void advanceTransfer(StreamView currentView, CheckpointTransfer current) {
        boolean wasSuspended = transfer != null;
        transfer = null;
        switch (current.advanceState()) {
            case COMPLETED -> {
                markCurrent();
                checkpoints.recordCompletion(
                        current.getCheckpointId(),
                        actor.getEnvironment().nanoClock().getAsLong());
            }
            case UNCHANGED -> markCurrent();
            case NEEDS_BUCKETS -> {
                // The transfer keeps its checkpoint, because every later one may need yet another bucket.
                state = SessionState.LOADING_BUCKETS;
                transfer = current;
            }
            case NEEDS_LATER_CHECKPOINT -> {
                state = SessionState.WAITING_FOR_CHECKPOINT;
                currentView.awaitCheckpoint(this);
            }
            case THROTTLED -> {
                state = SessionState.THROTTLED;
                transfer = wasSuspended ? current : null;
            }
            case NEEDS_MEMORY -> {
                state = SessionState.WAITING_FOR_MEMORY;
                transfer = current;
                actor.getScheduler().scheduleRetry(this);
            }
            case READING -> transfer = current;
            case SENDING -> {
                state = SessionState.WAITING_FOR_CLIENT;
                transfer = current;
                actor.getScheduler().scheduleSession(this);
            }
        }
        if (transfer == null && (wasSuspended || (state == SessionState.CURRENT && markers.needsCheckpoint()))) {
            // Checkpoints and routing changes during the transfer were not acted on, or a marker is outdated.
            actor.getScheduler().scheduleSession(this);
        } else if (checkpoints.requiresCheckpointAbove(current.getCheckpointId())) {
            currentView.awaitCheckpoint(this);
        }
    }

    /** Avoids a store of the same reference, which would cost the collector a card scan for each checkpoint. */
    private void markCurrent() {
        if (state != SessionState.CURRENT) {
            state = SessionState.CURRENT;
        }
    }

    /** The charge for a resolution includes loading and announcing its buckets. */
    private boolean isWorkCharged() {
        return (transfer != null && transfer.isStarted())
                || (state == SessionState.LOADING_BUCKETS && selection.isResolved());
    }

    private void resizeReservation(long bucketCount) {
        actor.resizeReservation(this, bucketCount);
        reservedBucketCount = bucketCount;
    }

    private void abandonTransfer() {
        if (transfer != null) {
            transfer.flushLines();
            transfer = null;
        }
    }

    private void switchView(@Nullable StreamView newView) {
        if (view != null) {
            view.removeSession(this);
        }
        view = newView;
        wasMisrouted = false;
        authorizedRevision = NO_REVISION;
        if (newView != null) {
            newView.addSession(this);
        }
    }

    /**
     * An HTTP response that has started cannot carry an error, so it starts after the resolution, which can exceed a limit.
     * If the stream has no checkpoint to resolve at, that wait would be long.
     */
    private void startResponseOnceResolved() {
        StreamView currentView = requireNonNull(view);
        if (selection.isResolved()
                || (currentView.hasHead() && currentView.getHead().checkpointId() == 0)) {
            startResponse();
        } else if (!isResponseScheduled) {
            isResponseScheduled = true;
            output.scheduleResponseStart();
        }
    }

    private void startResponse() {
        if (!isResponseStarted) {
            isResponseStarted = true;
            output.startResponse();
        }
    }

    private void releaseResources() {
        if (state != SessionState.CLOSED) {
            finalDescription = describeConnection(false);
            state = SessionState.CLOSED;
            transfer = null;
            selection.releaseBuckets(this);
            cutover.awaitRequest(null);
            switchView(null);
            resizeReservation(0);
            actor.removeSession(this);
        }
    }
}
