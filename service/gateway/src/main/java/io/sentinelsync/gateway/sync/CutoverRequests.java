package io.sentinelsync.gateway.sync;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.ObservedRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The sessions that wait until a stream has committed a cutover request which was sent after their wait began. Requests
 * are numbered, and each releases every earlier wait, so a later wait never delays an earlier one.
 */
final class CutoverRequests {
    /** A cutover request is a checkpoint request of no user, because every stream of the rule set reports those in its feed. */
    private static final long CUTOVER_USER_KEY = 0;

    private static final int RESEND_TICKS = 5;

    private static final int MAX_SENDER_COUNT = 1024;

    /** One gateway process as one stream sees it. Its random {@code baseNonce} determines the upper half of its nonces. */
    private record Sender(StreamId streamId, long noncePrefix) {
        static Sender fromNonce(StreamView view, long nonce) {
            return new Sender(view.getStreamId(), nonce >>> Integer.SIZE);
        }
    }

    private final String ruleSet;
    private final SyncEnvironment environment;
    /** A request's nonce is this value plus its sequence number. */
    private final long baseNonce;
    /** The first sequence number that releases each session. A row iterates in insertion order, which is ascending. */
    private final Table<StreamView, Session, Long> awaitedSequences = HashBasedTable.create();

    private final Cache<Sender, ObservedRequest> lastCommittedRequests = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_SENDER_COUNT)
            .build();

    private long sentCount;
    private int ticksSinceRequest = RESEND_TICKS;
    private boolean isRequestDue;

    CutoverRequests(String ruleSet, SyncEnvironment environment) {
        this.ruleSet = ruleSet;
        this.environment = environment;
        this.baseNonce = environment.nonceSource().getAsLong();
    }

    /** Sends a request, at the next tick if this tick has had one, and returns its sequence number. */
    long scheduleRequest() {
        long sequence = sentCount;
        if (ticksSinceRequest == 0) {
            isRequestDue = true;
        } else {
            sendRequest();
        }
        return sequence;
    }

    long getNextNonce() {
        return baseNonce + sentCount;
    }

    /**
     * Returns an ID at which the stream of {@code view} has committed the request with {@code nonce} or a later one of the same
     * gateway, which need not be this one. Is empty if this gateway has not seen such a commit.
     */
    Optional<Long> findCommittedCheckpointId(StreamView view, long nonce) {
        return Optional.ofNullable(lastCommittedRequests.getIfPresent(Sender.fromNonce(view, nonce)))
                .filter(request -> request.nonce() >= nonce)
                .map(ObservedRequest::checkpointId);
    }

    void addWaiter(StreamView view, Session session) {
        awaitedSequences.put(view, session, scheduleRequest());
    }

    void removeWaiter(StreamView view, Session session) {
        awaitedSequences.remove(view, session);
    }

    void forEachWaiter(BiConsumer<StreamView, Session> action) {
        List.copyOf(awaitedSequences.cellSet()).forEach(cell -> action.accept(cell.getRowKey(), cell.getColumnKey()));
    }

    /** Releases the sessions that wait for {@code request}, which the stream of {@code view} has committed. */
    void observeRequest(StreamView view, ObservedRequest request) {
        if (request.userKey() != CUTOVER_USER_KEY) {
            return;
        }
        lastCommittedRequests.put(Sender.fromNonce(view, request.nonce()), request);
        long sequence = request.nonce() - baseNonce;
        if (sequence >= 0 && sequence < sentCount) {
            awaitedSequences.row(view).entrySet().stream()
                    .takeWhile(entry -> entry.getValue() <= sequence)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(session -> session.onCutoverCommitted(view, request.checkpointId()));
        }
    }

    void onTick() {
        ticksSinceRequest = Math.min(RESEND_TICKS, ticksSinceRequest + 1);
        // A snapshot commits no request, so a resend would only load the sentinel.
        boolean isResendDue = ticksSinceRequest == RESEND_TICKS
                && awaitedSequences.rowKeySet().stream()
                        .anyMatch(view -> !view.getHead().hasIncompleteSnapshot());
        if (isRequestDue || isResendDue) {
            sendRequest();
        }
    }

    private void sendRequest() {
        isRequestDue = false;
        ticksSinceRequest = 0;
        environment.sentinel().requestCheckpoint(ruleSet, CUTOVER_USER_KEY, baseNonce + sentCount++);
    }
}
