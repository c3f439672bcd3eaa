package io.sentinelsync.replicator.scan;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkRequest;
import io.sentinelsync.replicator.protocol.RangeMove;
import io.sentinelsync.replicator.scan.ReadPlanner.Read;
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
import java.util.Set;
import java.util.function.Consumer;

/**
 * Divides the rest of a range among new channels once its streams have too few. Each part is a <i>move</i>. Streams share a read only
 * if they have its keys on the same channel, so the worker decides for all of them, and repeats its moves to streams that ask later.
 * A stream may ignore any move. It has no I/O and no clock.
 */
final class RangeMover {
    /** A smaller part would save less time than its partly filled last chunk costs. */
    private static final int MIN_CHUNKS_PER_PART = 2;

    /** One channel merges its chunk while another reads. Further ones would only wait for a worker. */
    private static final int CHANNELS_PER_READ = 2;

    /** The source reads each sampled document, so a further sample waits until the worker has scanned this many times its size. */
    private static final int SCANNED_DOCUMENTS_PER_SAMPLED_KEY = 16;

    private static final int MAX_SAMPLE_COUNT = 64;
    private static final int MAX_MOVED_CHANNEL_COUNT = 4096;

    private static final class Sampling {
        KeySample sample = KeySample.EMPTY;

        /** The documents to scan before the next sample. */
        long remainingDocumentCount;

        boolean isRunning;
    }

    /** {@code receiverIds} are the readers to which the worker has sent the move. */
    private record Move(PendingRange range, Set<ShardId> receiverIds) {
        boolean concernsRanges(List<PendingRange> ranges) {
            return ranges.stream().anyMatch(range::overlapsRange);
        }
    }

    private final Consumer<String> startSampling;
    private final Map<String, Sampling> samplings = new HashMap<>();

    /** By the channel that they leave, the oldest first. The moves of one channel are disjoint. */
    private final Map<Integer, List<Move>> moves = new LinkedHashMap<>();

    /** {@code startSampling} takes a collection, and must lead to a call of {@link #recordSample}. */
    RangeMover(Consumer<String> startSampling) {
        this.startSampling = startSampling;
    }

    /**
     * Moves the keys that follow {@code chunk} in the range of {@code read}, if its streams ask for that and those keys take several chunks.
     *
     * @param clusterReadCount the number of reads that all workers can run at once
     */
    void divideRange(Read read, long readId, Chunk chunk, int clusterReadCount) {
        PendingRange range = read.range();
        KeyRange rest = chunk.remainingRange();
        double usefulFraction = Math.min(1, (double) CHANNELS_PER_READ * clusterReadCount / ScanPlan.CHANNEL_COUNT);
        int maxPartCount = (int) Math.round(read.getPartCount() * usefulFraction);
        if (rest == null
                || maxPartCount < 2
                || moves.getOrDefault(range.channel(), List.of()).stream()
                        .anyMatch(move -> move.concernsRanges(List.of(range.withKeys(rest, 0))))) {
            return;
        }
        if (samplings.size() >= MAX_SAMPLE_COUNT && !samplings.containsKey(range.collection())) {
            samplings.clear();
        }
        Sampling sampling = samplings.computeIfAbsent(range.collection(), unused -> new Sampling());
        int documentCount = Math.max(1, chunk.documents().size());
        sampling.remainingDocumentCount -= documentCount;
        List<DocumentKey> keys = sampling.sample
                .keys()
                .subSet(rest.start(), false, rest.end(), false)
                .asList();
        double partsPerKey = sampling.sample.getDocumentsPerKey() / (MIN_CHUNKS_PER_PART * documentCount);
        int partCount = (int) Math.min(Math.min(maxPartCount, keys.size() + 1), (keys.size() + 1) * partsPerKey);
        if (partCount >= 2) {
            long restCount = Math.max(0, range.estimatedDocumentCount() - documentCount);
            addMoves(range.withKeys(rest, restCount), keys, partCount, readId);
        } else if (partsPerKey > 1 && sampling.remainingDocumentCount < 0 && !sampling.isRunning) {
            // The range can be large although it lies between two sampled keys.
            sampling.isRunning = true;
            startSampling.accept(range.collection());
        }
    }

    /**
     * Forgets the moves whose keys a receiver offers again, as in its next scan. They would take it to other channels before the streams
     * that start with it have arrived.
     */
    void observeRequest(Participant participant) {
        List<Move> channelMoves = moves.get(participant.request.getChannel());
        if (channelMoves != null) {
            channelMoves.removeIf(move ->
                    move.receiverIds().contains(participant.readerId) && move.concernsRanges(participant.ranges));
        }
    }

    /** {@code sample} is empty if the source has failed. */
    void recordSample(String collection, KeySample sample) {
        Sampling sampling = samplings.get(collection);
        if (sampling != null) {
            sampling.sample = sample;
            sampling.remainingDocumentCount = (long) SCANNED_DOCUMENTS_PER_SAMPLED_KEY
                    * (sample.keys().isEmpty()
                            ? KeySample.MAX_KEY_COUNT
                            : sample.keys().size());
            sampling.isRunning = false;
        }
    }

    /** Returns the moves for the members of {@code read}. The other {@code participants} of its channel get them with their next chunk. */
    Map<Participant, List<RangeMove>> deliverMoves(Read read, Collection<Participant> participants) {
        Map<Participant, List<RangeMove>> movesByMember = new HashMap<>();
        for (Move move : moves.getOrDefault(read.range().channel(), List.of())) {
            List<Participant> receivers = participants.stream()
                    .filter(participant -> participant.request.partCount() != ChunkRequest.NO_MOVES
                            && move.concernsRanges(participant.ranges))
                    .toList();
            for (Participant receiver : receivers) {
                if (read.members().contains(receiver)) {
                    move.receiverIds().add(receiver.readerId);
                    movesByMember
                            .computeIfAbsent(receiver, unused -> new ArrayList<>())
                            .add(new RangeMove(move.range(), listPeerIds(receiver, receivers)));
                }
            }
        }
        return movesByMember;
    }

    /** A stream waits for none of a lower priority. */
    private static List<ShardId> listPeerIds(Participant receiver, List<Participant> receivers) {
        return receivers.stream()
                .filter(other ->
                        !other.equals(receiver) && other.request.priority().compareTo(receiver.request.priority()) >= 0)
                .map(other -> other.readerId)
                .toList();
    }

    /** Makes the next scan start with the ranges of its plan. */
    void discardState() {
        samplings.clear();
        moves.clear();
    }

    private void addMoves(PendingRange rest, List<DocumentKey> keys, int partCount, long readId) {
        if (moves.size() >= MAX_MOVED_CHANNEL_COUNT) {
            moves.remove(Iterables.get(moves.keySet(), 0));
        }
        List<Move> channelMoves = moves.computeIfAbsent(rest.channel(), unused -> new ArrayList<>());
        int seed = Hashing.murmur3_32_fixed().hashLong(readId).asInt();
        DocumentKey start = rest.keys().start();
        for (int part = 1; part <= partCount; part++) {
            DocumentKey end =
                    part == partCount ? rest.keys().end() : keys.get(part * (keys.size() + 1) / partCount - 1);
            channelMoves.add(new Move(
                    new PendingRange(
                            rest.collection(),
                            new KeyRange(start, end),
                            rest.estimatedDocumentCount() / partCount,
                            ScanPlan.deriveChannel(rest.channel(), seed, part)),
                    new HashSet<>()));
            start = end;
        }
    }
}
