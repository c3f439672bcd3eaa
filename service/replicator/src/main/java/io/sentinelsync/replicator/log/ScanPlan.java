package io.sentinelsync.replicator.log;

import com.google.common.collect.ImmutableSortedMap;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.source.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The progress of a stream's scans. It is a value in the document index, so it commits with the chunks that it counts.
 *
 * @param reason why the latest snapshot started
 * @param identities the identity of each collection that has been scanned or is in {@code ranges}, by name
 * @param ranges the keys that remain to be scanned
 * @param estimatedDocumentCount the size of all ranges of the snapshot, finished ones included
 */
public record ScanPlan(
        Reason reason,
        Map<String, String> identities,
        List<PendingRange> ranges,
        long estimatedDocumentCount,
        long scannedDocumentCount,
        long scannedBytes) {

    /**
     * The channels among which a collection is split. Each has one chunk in progress. A staged scan uses the next as many, and the two
     * kinds of scans keep alternating in blocks of this size.
     */
    public static final int CHANNEL_COUNT = 128;

    private static final int MAX_BLOCK_COUNT = 1 << 20;

    /** The keys of one channel are read one after another, and a checkpoint waits for the last. */
    private static final int REPAIR_CHANNEL_COUNT = 4 * CHANNEL_COUNT;

    /** Version 1 has no channels. */
    private static final int FORMAT_VERSION = 2;

    private static final Reason FIRST_SNAPSHOT =
            Reason.of(ReplicatorError.FIRST_SNAPSHOT, "The stream is new and copies the source's documents.");

    /**
     * Keys of one collection that remain to be scanned.
     *
     * @param channel selects the worker. The parts of a range keep its channel, so that streams still share their reads
     */
    public record PendingRange(String collection, KeyRange keys, long estimatedDocumentCount, int channel) {
        public PendingRange withKeys(KeyRange newKeys, long newDocumentCount) {
            return new PendingRange(collection, newKeys, newDocumentCount, channel);
        }

        public boolean overlapsRange(PendingRange other) {
            return collection.equals(other.collection)
                    && keys.start().compareTo(other.keys.end()) < 0
                    && other.keys.start().compareTo(keys.end()) < 0;
        }

        /** Returns the parts before and after {@code other} that are not empty, each with this range's estimate. */
        public List<PendingRange> subtractRange(PendingRange other) {
            return overlapsRange(other)
                    ? Stream.of(
                                    new KeyRange(keys.start(), other.keys.start()),
                                    new KeyRange(other.keys.end(), keys.end()))
                            .filter(part -> part.start().compareTo(part.end()) < 0)
                            .map(part -> withKeys(part, estimatedDocumentCount))
                            .toList()
                    : List.of(this);
        }

        public void writeTo(BinaryWriter writer) {
            keys.writeTo(writer.writeString(collection));
            writer.writeVarLong(estimatedDocumentCount).writeVarLong(channel);
        }

        public static PendingRange readFrom(BinaryReader reader) {
            return new PendingRange(
                    reader.readString(), KeyRange.readFrom(reader), reader.readVarLong(), reader.readVarInt());
        }

        private static PendingRange readWithoutChannel(BinaryReader reader) {
            String collection = reader.readString();
            KeyRange keys = KeyRange.readFrom(reader);
            int channel = Math.floorMod(keys.end().bytes().computeHash(), CHANNEL_COUNT);
            return new PendingRange(collection, keys, reader.readVarLong(), channel);
        }
    }

    /**
     * Returns a channel for the same kind of scan as {@code channel}, which is unlikely to be in use if {@code seed} is random.
     * Consecutive values of {@code index} select consecutive workers.
     */
    public static int deriveChannel(int channel, int seed, int index) {
        int block = 2 * (1 + Math.floorMod(seed / CHANNEL_COUNT, MAX_BLOCK_COUNT)) + channel / CHANNEL_COUNT % 2;
        return block * CHANNEL_COUNT + Math.floorMod((long) seed + index, CHANNEL_COUNT);
    }

    /** Returns a channel above those of both kinds of scans. It depends only on {@code indexKey}, so that streams share the key's read. */
    public static int getRepairChannel(Bytes indexKey) {
        return 2 * (1 + MAX_BLOCK_COUNT) * CHANNEL_COUNT + Math.floorMod(indexKey.computeHash(), REPAIR_CHANNEL_COUNT);
    }

    public static ScanPlan readFrom(IndexReader index) {
        Bytes stored = index.readValue(IndexKeys.SCAN_PLAN);
        return stored == null ? new ScanPlan(FIRST_SNAPSHOT, Map.of(), List.of(), 0, 0, 0) : decode(stored);
    }

    static ScanPlan decode(Bytes stored) {
        var reader = new BinaryReader(stored);
        boolean hasChannels = reader.readVersion("scan plan", FORMAT_VERSION) > 1;
        return new ScanPlan(
                new Reason(reader.readString(), reader.readString()),
                ImmutableSortedMap.copyOf(reader.readList(input -> Map.entry(input.readString(), input.readString()))),
                reader.readList(hasChannels ? PendingRange::readFrom : PendingRange::readWithoutChannel),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }

    public IndexChange toIndexChange() {
        return new IndexChange(IndexKeys.SCAN_PLAN, encode());
    }

    Bytes encode() {
        return new BinaryWriter()
                .writeByte(FORMAT_VERSION)
                .writeString(reason.code())
                .writeString(reason.message())
                .writeList(
                        identities.entrySet(),
                        (entry, output) -> output.writeString(entry.getKey()).writeString(entry.getValue()))
                .writeList(ranges, PendingRange::writeTo)
                .writeVarLong(estimatedDocumentCount)
                .writeVarLong(scannedDocumentCount)
                .writeVarLong(scannedBytes)
                .toBytes();
    }

    public double estimateCompletedFraction() {
        long remainingCount =
                ranges.stream().mapToLong(PendingRange::estimatedDocumentCount).sum();
        return estimatedDocumentCount == 0 ? 0 : 1 - (double) remainingCount / estimatedDocumentCount;
    }
}
