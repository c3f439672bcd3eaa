package io.sentinelsync.bench.tablet;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.check.Observation;
import io.sentinelsync.bench.check.Observation.BucketDelta;
import io.sentinelsync.bench.check.Observation.RequestKind;
import io.sentinelsync.bench.check.ViolationException;
import io.sentinelsync.bench.fleet.BucketName;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.tablet.Baseline.StreamBaseline;
import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Workload.Client;
import io.sentinelsync.bench.workload.Workload.CloseMode;
import io.sentinelsync.bench.workload.Workload.Link;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.PeriodicTasks;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One client of the sync protocol. While online it keeps a stream open, and moves to another node after each failure.
 * Public methods are thread-safe and asynchronous; everything else runs on the tablet's event loop.
 */
public final class Tablet {
    /** The stream and the buckets of the last complete checkpoint. */
    public record Slice(StreamContent view, LongList ownerKeys) {}

    private final int index;
    private final TabletGroup group;
    private final EventLoop eventLoop;
    private final SplittableRandom random;
    private final LinkModel link;
    private final BucketPositions store;
    private final CheckpointRequester requests;
    private final String authorization;
    private volatile Slice slice;
    private volatile boolean isInSession;
    private Route route;
    /** Behind a load balancer, the node that sent the last checkpoint. */
    private @Nullable String balancedNodeId;

    private @Nullable SyncResponseHandler connection;
    private @Nullable SyncResponseHandler abandonedConnection;
    private boolean isOnline;
    private boolean isReading = true;
    private boolean hasViolation;
    private int failureCount;
    private long checkpointBytes;
    private long intervalBytes;
    private boolean isIntervalIdle;

    Tablet(int index, TabletGroup group, EventLoop eventLoop, Route route) {
        Fleet fleet = group.getFleet();
        StreamContent view = fleet.getView(fleet.getInitialStream(index));
        this.index = index;
        this.group = group;
        this.eventLoop = eventLoop;
        this.route = route;
        this.random = Seeds.createRandom(Seeds.deriveSeed(fleet.getWorkload().seed(), "tablets"), index);
        this.link = new LinkModel(random);
        this.store = new BucketPositions(view.getIndex(), fleet.getViews().size());
        this.slice = new Slice(view, LongList.of());
        this.authorization = "Token " + group.issueToken(index, view.getRuleSet());
        this.requests = new CheckpointRequester(this, group);
    }

    public int getIndex() {
        return index;
    }

    public Slice getSlice() {
        return slice;
    }

    /** Returns whether the tablet has completed a checkpoint since it came online, even if it is now reconnecting. */
    public boolean isInSession() {
        return isInSession;
    }

    /** Starts from the buckets {@code ownerKeys} at {@code baseline}, or empty if the baseline cannot name them all. */
    public void adoptBaseline(StreamBaseline baseline, long commitIndex, LongSet ownerKeys) {
        eventLoop.execute(() -> {
            List<BucketName> names = ownerKeys
                    .longStream()
                    .mapToObj(baseline::findBucketName)
                    .flatMap(Optional::stream)
                    .toList();
            if (names.size() == ownerKeys.size()) {
                names.forEach(name -> store.adoptBucket(name, baseline.checkpointId()));
                group.addObservation(new Observation.BaselineAdopted(
                        index, baseline.stream(), baseline.checkpointId(), commitIndex));
            }
        });
    }

    public CompletableFuture<List<String>> getBucketNames() {
        return CompletableFuture.supplyAsync(store::getBucketNames, eventLoop);
    }

    /** Goes online, unless the tablet already is. */
    public void startSession(long scheduledMicros, boolean hasQueuedWrites) {
        eventLoop.execute(() -> {
            if (!isOnline && !hasViolation) {
                isOnline = true;
                failureCount = 0;
                group.addObservation(new Observation.SessionStarted(index, scheduledMicros, hasQueuedWrites));
                openConnection();
                requests.resumeRequests();
            }
        });
    }

    public void endSession(CloseMode closeMode) {
        eventLoop.execute(() -> {
            isOnline = false;
            isInSession = false;
            isIntervalIdle = false;
            group.addObservation(new Observation.SessionEnded(index));
            if (closeMode == CloseMode.SILENT && connection != null) {
                // Keeps one half-open connection per tablet, which bounds the descriptor count.
                SyncResponseHandler previous = abandonedConnection;
                connection.leaveHalfOpen();
                abandonedConnection = connection;
                connection = previous;
            }
            closeConnection();
        });
    }

    public void setLink(Link newLink) {
        eventLoop.execute(() -> link.setLink(newLink, EpochClock.getMicros()));
    }

    public void setReading(boolean reading) {
        eventLoop.execute(() -> {
            boolean isChange = isReading != reading;
            isReading = reading;
            if (isChange && connection != null) {
                connection.setReading(reading);
            }
        });
    }

    /** Requests a checkpoint that covers the batches {@code writeTags}; its latency counts from {@code startMicros}. */
    public void requestCheckpoint(RequestKind kind, LongList writeTags, int collection, long startMicros) {
        eventLoop.execute(() -> {
            isIntervalIdle = false;
            requests.issueRequest(kind, writeTags, collection, startMicros);
        });
    }

    /** Reports the traffic since {@code startMicros} if the tablet was idle throughout, and starts the next interval. */
    public void endIdleInterval(long startMicros, long endMicros) {
        eventLoop.execute(() -> {
            if (isIntervalIdle) {
                group.addObservation(new Observation.IdleInterval(index, startMicros, endMicros, intervalBytes));
            }
            isIntervalIdle = isInSession;
            intervalBytes = 0;
        });
    }

    private void openConnection() {
        if (isOnline && connection == null) {
            Map<String, Object> body =
                    Map.of("buckets", store.startConnection(), "client_id", getClientId(), "raw_data", true);
            connection = new SyncResponseHandler(this, route, new LineParser(group.getFleet(), store));
            connection.sendRequest(Json.encode(body).toArray());
            group.addObservation(new Observation.StreamRequested(index));
            group.getMeasurements().addCount(Counter.CONNECTIONS, 1);
        }
    }

    private void closeConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        route = group.drawOtherRoute(route, random);
    }

    void reconnectNow() {
        closeConnection();
        openConnection();
    }

    void reconnectIfSilentSince(long timeMicros) {
        if (connection != null && getClient().leavesSilentStream()) {
            connection.failIfSilentSince(timeMicros);
        }
    }

    /** Reconnects if the stream stays silent for a request timeout although the answered checkpoint is outstanding. */
    void expectCheckpoint(long writeCheckpoint) {
        long answeredMicros = EpochClock.getMicros();
        Runnable check = () -> {
            if (store.getWriteCheckpoint() < writeCheckpoint) {
                reconnectIfSilentSince(answeredMicros);
            }
        };
        PeriodicTasks.scheduleOnce(eventLoop, check, getClient().requestTimeoutMillis(), TimeUnit.MILLISECONDS);
    }

    void handleConnectionFailure(String cause) {
        group.countFailure("stream: " + cause);
        closeConnection();
        scheduleRetry(failureCount++, this::openConnection);
    }

    /** Runs {@code retry} after an exponential backoff with full jitter. */
    void scheduleRetry(int earlierFailureCount, Runnable retry) {
        double limitMillis = Math.min(
                (double) getClient().backoffMaxMillis(),
                Math.scalb((double) getClient().backoffInitialMillis(), earlierFailureCount));
        double delayMillis = Math.max((double) getClient().backoffMinMillis(), random.nextDouble() * limitMillis);
        PeriodicTasks.scheduleOnce(eventLoop, retry, Math.round(delayMillis * 1000), TimeUnit.MICROSECONDS);
    }

    void completeCheckpoint(long arrivalMicros) throws ViolationException {
        List<BucketDelta> buckets = store.completeCheckpoint();
        LongList ownerKeys = new LongArrayList(buckets.size());
        int rowCount = 0;
        for (BucketDelta bucket : buckets) {
            ownerKeys.add(bucket.ownerKey());
            rowCount += bucket.versions().size();
        }
        group.addObservation(new Observation.CheckpointCompleted(
                index,
                store.getStream(),
                store.getCheckpointId(),
                store.getWriteCheckpoint(),
                buckets,
                checkpointBytes,
                arrivalMicros));
        group.getMeasurements().addCount(Counter.CHECKPOINTS, 1);
        group.getMeasurements().addCount(Counter.ROW_OPERATIONS, rowCount);
        if (slice.view().getIndex() != store.getStream() || !slice.ownerKeys().equals(ownerKeys)) {
            slice = new Slice(group.getFleet().getView(store.getStream()), ownerKeys);
        }
        balancedNodeId = connection == null ? null : connection.getBalancedNodeId();
        isInSession = true;
        isIntervalIdle &= rowCount == 0;
        checkpointBytes = 0;
        failureCount = 0;
    }

    void completePartialCheckpoint(long arrivalMicros) throws ViolationException {
        group.addObservation(store.completePartialCheckpoint(index, arrivalMicros));
        group.getMeasurements().addCount(Counter.PARTIAL_CHECKPOINTS, 1);
    }

    void reportViolation(ViolationException violation) {
        String message = "node=%s: %s".formatted(getNodeId(), violation.getMessage());
        group.addObservation(
                new Observation.ViolationFound(index, violation.getInvariant(), message, EpochClock.getMicros()));
        hasViolation = true;
        isOnline = false;
        isInSession = false;
        closeConnection();
    }

    void countReceivedBytes(int byteCount) {
        checkpointBytes += byteCount;
        intervalBytes += byteCount;
        group.getMeasurements().addCount(Counter.RECEIVED_BYTES, byteCount);
    }

    FullHttpRequest createRequest(Route target, HttpMethod method, String path, byte[] body) {
        SyncEndpoint endpoint = target.getEndpoint();
        var request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                method,
                endpoint.getPath(slice.view().getRuleSet(), path),
                Unpooled.wrappedBuffer(body));
        request.headers()
                .set(HttpHeaderNames.HOST, endpoint.url().getAuthority())
                .set(HttpHeaderNames.AUTHORIZATION, authorization)
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return request;
    }

    /** Writes {@code request} at the time at which it would reach the node, and then runs {@code onSent}. */
    void sendOverLink(Route target, Channel channel, FullHttpRequest request, long extraDelayMicros, Runnable onSent) {
        int byteCount = request.uri().length() + request.content().readableBytes();
        for (Map.Entry<String, String> header : request.headers()) {
            byteCount += header.getKey().length() + header.getValue().length() + ": \r\n".length();
        }
        intervalBytes += byteCount;
        long nowMicros = EpochClock.getMicros();
        long arrivalMicros =
                Math.max(link.sendBytes(byteCount, nowMicros) + extraDelayMicros, target.getSendBlockedUntilMicros());
        Runnable send = () -> channel.writeAndFlush(request).addListener(result -> onSent.run());
        PeriodicTasks.scheduleOnce(eventLoop, send, arrivalMicros - nowMicros, TimeUnit.MICROSECONDS);
    }

    String getClientId() {
        return new UUID(group.getFleet().getWorkload().seed(), index).toString();
    }

    Client getClient() {
        return group.getFleet().getWorkload().client();
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    LinkModel getLink() {
        return link;
    }

    RandomGenerator getRandom() {
        return random;
    }

    String getNodeId() {
        return balancedNodeId != null ? balancedNodeId : route.getEndpoint().nodeId();
    }

    Route getRoute() {
        return route;
    }

    boolean isOnline() {
        return isOnline;
    }

    boolean isReading() {
        return isReading;
    }
}
