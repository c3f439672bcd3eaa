package io.sentinelsync.replicator.scan;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkDigest;
import io.sentinelsync.replicator.protocol.EncodedChunk;
import io.sentinelsync.replicator.protocol.RangeMove;
import io.sentinelsync.replicator.scan.Participant.Phase;
import io.sentinelsync.replicator.scan.ReadPlanner.Read;
import io.sentinelsync.replicator.scan.ReadThrottle.Permit;
import io.sentinelsync.replicator.scan.ScanMethods.ReadRequest;
import io.sentinelsync.replicator.scan.ScanMethods.RowsRequest;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.KeySample;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads chunks for the leaders of all streams, and evaluates each stream's rules on them. It stores nothing: the
 * leaders log the progress, and ask again when a worker fails. Thread-safe.
 *
 * <p>A request never joins a read that has already started. Otherwise the source could be restored from a backup after
 * the read, and the stream could reopen its cursor and then receive the chunk. The chunk would hold rows that the
 * restore has undone, and its sentinel counter would still look recent enough.
 */
public final class ScanWorker {
    private static final long TIMER_PERIOD_NANOS = MILLISECONDS.toNanos(50);

    /** A leader remembers the changes since its request, so the worker makes it renew a request of this age. */
    private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);

    /** How long other streams wait for the next request of a stream that has fetched its rows. */
    private static final long MAX_ABSENCE_NANOS = SECONDS.toNanos(5);

    /**
     * Rows are discarded once their stream has fetched none for this long, and otherwise after the maximum. Its requests for
     * chunks do not count: after a lost release, they can be waiting for the memory of those very rows.
     */
    private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(10);

    private static final long MAX_HOLD_NANOS = SECONDS.toNanos(60);

    /** Reads carry only an indexed filter for this long after a stream's first request, because other streams are likely to join. */
    private static final long FILTER_DELAY_NANOS = SECONDS.toNanos(3);

    /** Which row filter a read may carry. */
    public enum FilterMode {
        NONE,
        /** Only one that an index serves, so that the source examines no other documents. */
        INDEXED,
        ANY
    }

    /** The source and the streams' rules. No call blocks. */
    public interface ChunkSource {
        /** The source may skip documents that none of {@code streams} selects, as far as {@code filterMode} allows. */
        CompletableFuture<Chunk> readChunk(
                List<StreamId> streams, PendingRange range, int maxDocumentCount, FilterMode filterMode);

        /** Returns a key near the end of {@code range}. Any result gives a correct scan. */
        CompletableFuture<Optional<DocumentKey>> findLastKey(PendingRange range);

        /** Any result gives a correct scan. */
        CompletableFuture<KeySample> sampleKeys(String collection);

        /** Returns the rows of each of {@code readerIds}, which all have the same rules. */
        CompletableFuture<List<EncodedChunk>> evaluateChunk(List<ShardId> readerIds, String collection, Chunk chunk);
    }

    private final ChunkSource source;
    private final ScanEnvironment environment;
    private final WorkerLimits limits;

    @GuardedBy("this")
    private final ReadThrottle throttle;

    @GuardedBy("this")
    private final RangeMover mover = new RangeMover(this::startSampling);

    @GuardedBy("this")
    private final Map<Integer, Map<ShardId, Participant>> channels = new TreeMap<>();

    /** The next read of each channel that has not changed since it was planned. */
    @GuardedBy("this")
    private final Map<Integer, Optional<Read>> plannedReads = new HashMap<>();

    @GuardedBy("this")
    private final Map<ShardId, Long> lastRequestNanos = new HashMap<>();

    @GuardedBy("this")
    private final Map<ShardId, Long> lastFetchNanos = new HashMap<>();

    /** The readers that have left for another worker since their last request. */
    @GuardedBy("this")
    private final Set<ShardId> withdrawnIds = new HashSet<>();

    @GuardedBy("this")
    private long lastReadId;

    @GuardedBy("this")
    private boolean isTimerScheduled;

    @GuardedBy("this")
    private long newStreamNanos;

    /** Whether a read has failed since the worker was last idle. */
    @GuardedBy("this")
    private boolean hasFailedRead;

    /** {@code firstReadId} must be random, so that no read has the ID of one from before a restart. */
    public ScanWorker(ChunkSource source, ScanEnvironment environment, WorkerLimits limits, long firstReadId) {
        this.source = source;
        this.environment = environment;
        this.limits = limits;
        throttle = new ReadThrottle(limits, environment.getBackgroundBudget(), environment.getNanos());
        lastReadId = firstReadId;
    }

    public synchronized CompletableFuture<Optional<ChunkDigest>> readChunk(ReadRequest request) {
        long nowNanos = environment.getNanos();
        int channel = request.chunk().getChannel();
        Map<ShardId, Participant> participants = channels.computeIfAbsent(channel, unused -> new LinkedHashMap<>());
        Participant previous = participants.get(request.readerId());
        long queuedAtNanos = previous == null || previous.isServed ? nowNanos : previous.queuedAtNanos;
        var participant = new Participant(request.readerId(), request.chunk(), queuedAtNanos, nowNanos);
        mover.observeRequest(participant);
        participants.put(request.readerId(), participant);
        withdrawnIds.remove(request.readerId());
        for (ShardId peerId : request.peerIds()) {
            if (!withdrawnIds.contains(peerId) && !participants.containsKey(peerId)) {
                var peer = new Participant(peerId, request.chunk(), nowNanos, nowNanos);
                peer.enterPhase(Phase.EXPECTED, nowNanos);
                participants.put(peerId, peer);
            }
        }
        if (lastRequestNanos.put(request.readerId(), nowNanos) == null) {
            newStreamNanos = nowNanos;
        }
        if (previous != null) {
            previous.response.complete(Optional.empty());
        }
        advanceChannel(channel);
        return participant.response;
    }

    public synchronized CompletableFuture<Bytes> readRows(RowsRequest request) {
        Participant participant =
                channels.getOrDefault(request.channel(), Map.of()).get(request.readerId());
        if (request.isWithdrawal()) {
            withdrawnIds.add(request.readerId());
            // A waiting or reading participant belongs to a later request.
            if (participant != null && (participant.phase == Phase.HOLDING || participant.phase == Phase.EXPECTED)) {
                removeParticipant(participant);
                advanceChannel(request.channel());
            }
            return completedFuture(Bytes.EMPTY);
        }
        EncodedChunk rows = participant == null || participant.readId != request.readId() ? null : participant.rows;
        if (participant == null || rows == null) {
            return failedFuture(new ServiceException(
                    ReplicatorError.SCAN_ROWS_EXPIRED,
                    "The worker %s no longer holds the rows of readId=%d, so the chunk is read again."
                            .formatted(environment.getNodeId(), request.readId())));
        }
        lastFetchNanos.put(request.readerId(), environment.getNanos());
        if (request.isLast()) {
            participant.enterPhase(Phase.EXPECTED, environment.getNanos());
            advanceChannel(request.channel());
        }
        return request.selection().isEmpty()
                ? completedFuture(Bytes.EMPTY)
                : CompletableFuture.supplyAsync(
                        () -> rows.selectDocuments(request.selection()), environment.getExecutor());
    }

    @GuardedBy("this")
    private void advanceChannel(int channel) {
        plannedReads.remove(channel);
        startReads();
    }

    @GuardedBy("this")
    private void startReads() {
        for (Read read = selectRead(); read != null; read = selectRead()) {
            startRead(read);
        }
        if (!isTimerScheduled && !channels.isEmpty()) {
            isTimerScheduled = true;
            environment.scheduleTask(TIMER_PERIOD_NANOS, this::handleTimer);
        }
    }

    /** Returns the read with the highest priority if the limits allow it. */
    @GuardedBy("this")
    private @Nullable Read selectRead() {
        long nowNanos = environment.getNanos();
        if (!throttle.canStartRead(true, nowNanos)) {
            return null;
        }
        Read best = null;
        long usedBytes = throttle.getReadingBytes();
        long urgentBytes = usedBytes;
        for (Map.Entry<Integer, Map<ShardId, Participant>> channel : channels.entrySet()) {
            Collection<Participant> participants = channel.getValue().values();
            Read read = plannedReads
                    .computeIfAbsent(
                            channel.getKey(), unused -> Optional.ofNullable(ReadPlanner.planRead(participants)))
                    .orElse(null);
            if (read != null && (best == null || ReadPlanner.PRIORITY.compare(read.getFirst(), best.getFirst()) < 0)) {
                best = read;
            }
            for (Participant participant : participants) {
                usedBytes += participant.getHeldBytes();
                urgentBytes += participant.request.isUrgent() ? participant.getHeldBytes() : 0;
            }
        }
        if (best == null
                || !throttle.canStartRead(best.getFirst().request.isUrgent(), nowNanos)
                || !throttle.hasBudget(best.getFirst().request.isUrgent(), nowNanos)) {
            return null;
        }
        if (usedBytes < limits.memoryBytes()) {
            return best;
        }
        // The rows of a slow first snapshot can fill the memory for seconds, so urgent streams get half as much again.
        List<Participant> urgent = best.members().stream()
                .filter(member -> member.request.isUrgent())
                .toList();
        return urgent.isEmpty() || 2 * urgentBytes >= limits.memoryBytes() ? null : new Read(best.range(), urgent);
    }

    @GuardedBy("this")
    private void startRead(Read read) {
        long nowNanos = environment.getNanos();
        List<Participant> members = read.members();
        members.forEach(member -> member.enterPhase(Phase.READING, nowNanos));
        plannedReads.remove(read.range().channel());
        List<StreamId> streams =
                members.stream().map(Participant::getRulesId).distinct().toList();
        Permit permit = throttle.startRead(
                read.range().collection(),
                streams.size(),
                members.stream()
                        .mapToInt(member -> member.request.maxDocumentCount())
                        .min()
                        .orElseThrow(),
                members.stream().anyMatch(member -> member.request.isUrgent()),
                Math.max(1, environment.listWorkers().size()),
                nowNanos);
        long readId = ++lastReadId;
        FilterMode filterMode = selectFilterMode(listReaderIds(members), permit, nowNanos);
        Futures.onCompletion(
                read.getFirst().request.prefersTail()
                        ? readTail(streams, read.range(), permit.documentCount())
                        : source.readChunk(streams, read.range(), permit.documentCount(), filterMode),
                (chunk, failure) -> evaluateChunk(read, readId, permit, failure == null ? chunk : null, failure),
                environment.getExecutor());
    }

    /** Reads the keys of {@code range} that follow {@link #findHighKey}, or its first keys if the source names none. */
    private CompletableFuture<Chunk> readTail(List<StreamId> streams, PendingRange range, int maxDocumentCount) {
        KeyRange keys = range.keys();
        return findHighKey(range).thenCompose(lastKey -> {
            DocumentKey start = lastKey.map(DocumentKey::getSuccessor)
                    .filter(keys::containsKey)
                    .orElse(keys.start());
            return source.readChunk(
                    streams, range.withKeys(new KeyRange(start, keys.end()), 0), maxDocumentCount, FilterMode.NONE);
        });
    }

    /** A source that sorts a range to find its last key fails for a large one. After a sampled key, the next attempt has a smaller range. */
    private CompletableFuture<Optional<DocumentKey>> findHighKey(PendingRange range) {
        return source.findLastKey(range)
                .thenCompose(lastKey -> lastKey.isPresent()
                        ? completedFuture(lastKey)
                        : source.sampleKeys(range.collection())
                                .thenApply(sample -> Optional.ofNullable(
                                        sample.keys().lower(range.keys().end()))));
    }

    /**
     * Without an index, a filtered read can examine a whole range of many gigabytes, and spares a slow source nothing. Another scanning
     * stream would examine it again, a rate limit could not count it, and a read that exceeds its timeout would make no progress.
     */
    @GuardedBy("this")
    private FilterMode selectFilterMode(List<ShardId> readerIds, Permit permit, long nowNanos) {
        if (hasFailedRead) {
            return FilterMode.NONE;
        }
        boolean allowsAny = readerIds.containsAll(lastRequestNanos.keySet())
                && nowNanos - newStreamNanos >= FILTER_DELAY_NANOS
                && limits.clusterBytesPerSecond() == 0
                && permit.isFullSize();
        return allowsAny ? FilterMode.ANY : FilterMode.INDEXED;
    }

    private static List<ShardId> listReaderIds(List<Participant> members) {
        return members.stream().map(member -> member.readerId).toList();
    }

    /** Evaluates the rules of each stream once for all its shards, and those of different streams in parallel. One stream's failure does not affect the others. */
    private void evaluateChunk(
            Read read, long readId, Permit permit, @Nullable Chunk chunk, @Nullable Throwable readFailure) {
        long replyNanos = environment.getNanos();
        Map<Participant, List<RangeMove>> moves = chunk == null ? Map.of() : planMoves(read, readId, permit, chunk);
        var rowBytes = new AtomicLong();
        List<CompletableFuture<?>> responses = new ArrayList<>();
        Map<StreamId, List<Participant>> membersByRules = read.members().stream()
                .collect(Collectors.groupingBy(Participant::getRulesId, LinkedHashMap::new, Collectors.toList()));
        Map<Participant, CompletableFuture<EncodedChunk>> evaluations = new HashMap<>();
        for (List<Participant> shards : membersByRules.values()) {
            CompletableFuture<List<EncodedChunk>> evaluation = chunk == null
                    ? failedFuture(readFailure)
                    : source.evaluateChunk(listReaderIds(shards), read.range().collection(), chunk);
            shards.forEach(
                    shard -> evaluations.put(shard, evaluation.thenApply(chunks -> chunks.get(shards.indexOf(shard)))));
        }
        for (Participant member : read.members()) {
            responses.add(requireNonNull(evaluations.get(member))
                    .thenApply(rows -> holdRows(
                            member,
                            rows.createDigest(environment.getNodeId(), readId, read.range())
                                    .withMoves(moves.getOrDefault(member, List.of())),
                            rows))
                    .whenComplete((digest, failure) -> {
                        if (failure == null) {
                            rowBytes.addAndGet(digest.rowBytes());
                            member.response.complete(Optional.of(digest));
                        } else {
                            removeParticipant(member);
                            member.response.completeExceptionally(failure);
                        }
                    }));
        }
        Futures.onCompletion(
                CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new)),
                (unused, failure) -> finishRead(read, permit, chunk, rowBytes.get(), replyNanos));
    }

    private synchronized Map<Participant, List<RangeMove>> planMoves(
            Read read, long readId, Permit permit, Chunk chunk) {
        // A scan that ends while its reads still grow is too small to divide.
        if (!permit.isGrowing()) {
            mover.divideRange(
                    read,
                    readId,
                    chunk,
                    limits.readCount() * environment.listWorkers().size());
        }
        return mover.deliverMoves(
                read, channels.getOrDefault(read.range().channel(), Map.of()).values());
    }

    private void startSampling(String collection) {
        Futures.onCompletion(
                source.sampleKeys(collection),
                (sample, failure) -> recordSample(collection, failure == null ? sample : KeySample.EMPTY),
                environment.getExecutor());
    }

    private synchronized void recordSample(String collection, KeySample sample) {
        mover.recordSample(collection, sample);
    }

    private synchronized ChunkDigest holdRows(Participant member, ChunkDigest digest, EncodedChunk rows) {
        member.holdRows(digest, rows, environment.getNanos());
        return digest;
    }

    private synchronized void removeParticipant(Participant member) {
        Map<ShardId, Participant> participants = channels.get(member.request.getChannel());
        if (participants != null) {
            participants.remove(member.readerId, member);
        }
    }

    private synchronized void finishRead(
            Read read, Permit permit, @Nullable Chunk chunk, long rowBytes, long replyNanos) {
        int documentCount = chunk == null ? 0 : chunk.documents().size();
        throttle.recordSize(permit, documentCount, chunk == null ? 0 : chunk.countBytes(), rowBytes, replyNanos);
        throttle.finishRead();
        hasFailedRead |= chunk == null;
        advanceChannel(read.range().channel());
    }

    private synchronized void handleTimer() {
        long nowNanos = environment.getNanos();
        isTimerScheduled = false;
        lastRequestNanos.values().removeIf(nanos -> nowNanos - nanos >= MAX_SILENCE_NANOS);
        lastFetchNanos.values().removeIf(nanos -> nowNanos - nanos >= MAX_SILENCE_NANOS);
        for (Map<ShardId, Participant> participants : channels.values()) {
            for (Participant participant : List.copyOf(participants.values())) {
                if (participant.phase == Phase.WAITING && nowNanos - participant.phaseStartNanos >= MAX_WAIT_NANOS) {
                    participant.enterPhase(Phase.EXPECTED, nowNanos);
                    participant.response.complete(Optional.empty());
                } else if (hasExpired(participant, nowNanos)) {
                    participants.remove(participant.readerId);
                }
            }
        }
        channels.values().removeIf(Map::isEmpty);
        if (channels.isEmpty()) {
            lastRequestNanos.clear();
            withdrawnIds.clear();
            hasFailedRead = false;
            throttle.discardMeasurements();
            mover.discardState();
        }
        plannedReads.clear();
        startReads();
    }

    @GuardedBy("this")
    private boolean hasExpired(Participant participant, long nowNanos) {
        long ageNanos = nowNanos - participant.phaseStartNanos;
        return switch (participant.phase) {
            case WAITING, READING -> false;
            case HOLDING ->
                ageNanos >= MAX_HOLD_NANOS
                        || (ageNanos >= MAX_SILENCE_NANOS && !lastFetchNanos.containsKey(participant.readerId));
            case EXPECTED -> ageNanos >= MAX_ABSENCE_NANOS;
        };
    }
}
