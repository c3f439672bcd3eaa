package io.sentinelsync.gateway.sync;

import org.jspecify.annotations.Nullable;

/**
 * One session's wait for a cutover request. The session registers with {@link CutoverRequests} exactly while its request is
 * {@link Awaited}. Runs on the actor's executor.
 */
final class SessionCutover {
    /** Transitions: any state to Awaited or None at {@link #awaitRequest}; Awaited to Committed when the stream commits the request. */
    private sealed interface RequestState {}

    private enum None implements RequestState {
        INSTANCE
    }

    /** The stream of {@code view} has yet to commit a cutover request for the session. */
    private record Awaited(StreamView view) implements RequestState {}

    /** The stream of {@code view} has committed the request, so the session may be served from that view. */
    private record Committed(StreamView view) implements RequestState {}

    private final Session session;
    private final CutoverRequests requests;
    private RequestState state = None.INSTANCE;

    /** Set if the client can hold another stream's data or answer, so that even the session's own view needs a request. */
    private boolean isOwnViewWithheld;

    SessionCutover(Session session, CutoverRequests requests) {
        this.session = session;
        this.requests = requests;
    }

    /** Withholds the session's own view until its stream has committed a request that follows this call. */
    void withholdOwnView() {
        isOwnViewWithheld = true;
        awaitRequest(null);
    }

    boolean isOwnViewWithheld() {
        return isOwnViewWithheld;
    }

    /** Waits for the stream of {@code view}, or for none if it is null. A wait for the same view continues. */
    void awaitRequest(@Nullable StreamView view) {
        if (state instanceof Awaited awaited) {
            if (awaited.view() == view) {
                return;
            }
            requests.removeWaiter(awaited.view(), session);
        }
        if (view == null) {
            state = None.INSTANCE;
        } else {
            state = new Awaited(view);
            requests.addWaiter(view, session);
        }
    }

    /** Reports that the stream of {@code view} has committed the awaited request. */
    void markCommitted(StreamView view) {
        requests.removeWaiter(view, session);
        state = new Committed(view);
    }

    /** Returns whether the stream of {@code routedView} has committed the request. If so, no view is withheld any more. */
    boolean acceptCommit(StreamView routedView) {
        boolean isCommitted = state instanceof Committed committed && committed.view() == routedView;
        isOwnViewWithheld &= !isCommitted;
        return isCommitted;
    }
}
