package io.sentinelsync.bench.tablet;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.check.Observation.RequestAnswered;
import io.sentinelsync.bench.check.Observation.RequestIssued;
import io.sentinelsync.bench.check.Observation.RequestKind;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/** Repeats one tablet's checkpoint requests until they are answered. Confined to the tablet's event loop. */
final class CheckpointRequester {
    private final Tablet tablet;
    private final TabletGroup group;
    private final List<RequestIssued> deferredRequests = new ArrayList<>();
    private long nextRequestId;

    CheckpointRequester(Tablet tablet, TabletGroup group) {
        this.tablet = tablet;
        this.group = group;
    }

    void issueRequest(RequestKind kind, LongList writeTags, int collection, long startMicros) {
        String node = tablet.getNodeId();
        var request =
                new RequestIssued(tablet.getIndex(), nextRequestId++, kind, writeTags, collection, node, startMicros);
        group.addObservation(request);
        sendAttempt(request, tablet.getRoute(), 0, kind == RequestKind.INTERRUPTED_EDIT);
        if (kind != RequestKind.DUPLICATE
                && tablet.getRandom().nextDouble() < tablet.getClient().duplicateRequestProbability()) {
            issueRequest(RequestKind.DUPLICATE, writeTags, collection, startMicros);
        }
    }

    /** Sends the requests that waited while the tablet was offline. */
    void resumeRequests() {
        List<RequestIssued> requests = List.copyOf(deferredRequests);
        deferredRequests.clear();
        requests.forEach(request -> sendAttempt(request, tablet.getRoute(), 0, false));
    }

    private void sendAttempt(RequestIssued request, Route route, int failureCount, boolean reconnectsAfterSending) {
        if (!tablet.isOnline()) {
            deferredRequests.add(request);
            return;
        }
        long sentMicros = EpochClock.getMicros();
        Futures.onCompletion(RequestAttempt.sendRequest(tablet, route, reconnectsAfterSending), (answer, failure) -> {
            if (failure == null) {
                long arrivalMicros = EpochClock.getMicros() + tablet.getLink().drawOneWayMicros();
                group.addObservation(
                        new RequestAnswered(tablet.getIndex(), request.requestId(), answer, arrivalMicros));
                tablet.expectCheckpoint(answer);
            } else if (reconnectsAfterSending) {
                tablet.reconnectNow();
                sendAttempt(request, tablet.getRoute(), 0, false);
            } else {
                group.countFailure("checkpoint request: "
                        + ServiceException.unwrapFailure(failure).getMessage());
                boolean hasTimedOut = EpochClock.getMicros() - sentMicros
                        >= tablet.getClient().requestTimeoutMillis() * 1000;
                if (hasTimedOut && route.equals(tablet.getRoute())) {
                    tablet.reconnectIfSilentSince(sentMicros);
                }
                tablet.scheduleRetry(
                        failureCount,
                        () -> sendAttempt(
                                request, group.drawOtherRoute(route, tablet.getRandom()), failureCount + 1, false));
            }
        });
    }
}
