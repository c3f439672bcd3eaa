package io.sentinelsync.replicator.log;

import com.google.common.collect.ImmutableSortedMap;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a new leader needs to continue the wait for a reload. It is a value in the document index, so it commits with the
 * {@link ScanPlan} that lacks the postponed collections. It needs feature level 6.
 *
 * @param insertRates only release 0.6 writes and reads these, as it does {@code dropCounts}
 * @param waitMillis how long the stream has waited since its timer was reset
 * @param idleMillis the part of {@code waitMillis} without a fast load
 * @param isEnded whether the stream waits for no further drop until its timer is reset
 */
public record ReloadState(
        Map<String, Long> insertRates,
        List<PostponedScan> postponedScans,
        Map<String, Long> dropCounts,
        long waitMillis,
        long idleMillis,
        boolean isEnded) {
    private static final int FORMAT_VERSION = 1;

    /** What is known about a collection whose scan is postponed. The ordinals are stored. */
    public enum Phase {
        /** The collection must be scanned again, and no poll has shown yet whether it was dropped. */
        UNLISTED,
        /** It had another identity after the stream missed events, so the source can also have moved. */
        REPLACED,
        /** It was dropped, or replaced without an event. */
        DROPPED,
        /** Release 0.6 writes this for a dropped collection that exists again. */
        RECREATED
    }

    /**
     * A collection that the stream does not scan yet.
     *
     * @param identity the one that the stream had recorded, or an empty string
     * @param loadedCount only release 0.6 writes and reads it, as it does {@code restoredCount}
     */
    public record PostponedScan(
            String collection, Phase phase, String identity, long loadedCount, long restoredCount) {}

    /** Returns whether a poll has shown the drop of a postponed collection. */
    public boolean hasListedDrop() {
        return postponedScans.stream().anyMatch(scan -> scan.phase() != Phase.UNLISTED);
    }

    /** Omits the scans that the {@link ScanPlan} has. A leader that has yet to learn of feature level 6 updates only that plan. */
    public static ReloadState readFrom(IndexReader index) {
        Bytes stored = index.readValue(IndexKeys.RELOAD_STATE);
        if (stored == null) {
            return new ReloadState(Map.of(), List.of(), Map.of(), 0, 0, false);
        }
        ScanPlan plan = ScanPlan.readFrom(index);
        Set<String> planned = new HashSet<>(plan.identities().keySet());
        plan.ranges().forEach(range -> planned.add(range.collection()));
        ReloadState state = decode(stored);
        return new ReloadState(
                state.insertRates,
                state.postponedScans.stream()
                        .filter(scan -> !planned.contains(scan.collection()))
                        .toList(),
                state.dropCounts,
                state.waitMillis,
                state.idleMillis,
                state.isEnded);
    }

    public static ReloadState decode(Bytes stored) {
        var reader = new BinaryReader(stored);
        reader.readVersion("reload state", FORMAT_VERSION);
        return new ReloadState(
                readCounts(reader),
                reader.readList(input -> new PostponedScan(
                        input.readString(),
                        Phase.values()[input.readByte()],
                        input.readString(),
                        input.readVarLong(),
                        input.readVarLong())),
                readCounts(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean());
    }

    @SuppressWarnings("EnumOrdinal")
    public IndexChange toIndexChange() {
        BinaryWriter writer = new BinaryWriter().writeByte(FORMAT_VERSION);
        writeCounts(insertRates, writer);
        writer.writeList(
                postponedScans,
                (scan, output) -> output.writeString(scan.collection())
                        .writeByte(scan.phase().ordinal())
                        .writeString(scan.identity())
                        .writeVarLong(scan.loadedCount())
                        .writeVarLong(scan.restoredCount()));
        writeCounts(dropCounts, writer);
        writer.writeVarLong(waitMillis).writeVarLong(idleMillis).writeBoolean(isEnded);
        return new IndexChange(IndexKeys.RELOAD_STATE, writer.toBytes());
    }

    static Map<String, Long> readCounts(BinaryReader reader) {
        return ImmutableSortedMap.copyOf(reader.readList(input -> Map.entry(input.readString(), input.readVarLong())));
    }

    static void writeCounts(Map<String, Long> counts, BinaryWriter writer) {
        writer.writeList(
                counts.entrySet(),
                (entry, output) -> output.writeString(entry.getKey()).writeVarLong(entry.getValue()));
    }
}
