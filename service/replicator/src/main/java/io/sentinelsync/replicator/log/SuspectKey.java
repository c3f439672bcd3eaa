package io.sentinelsync.replicator.log;

import com.google.common.collect.Sets;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import java.util.List;
import java.util.Set;

/**
 * A document whose rows can differ from the source until the stream has read it again. It is a value in the document index, so it
 * commits with the position of the event that caused it. Needs feature level 7.
 */
public record SuspectKey(Bytes indexKey, Set<Cause> causes) {
    /**
     * Each key takes one read, and this many take a few seconds. Beyond it in a stream shard, the collection of the next one is scanned
     * instead, because a stream does not know whether that collection is small.
     */
    public static final int MAX_COUNT = 1000;

    private static final int FORMAT_VERSION = 1;

    /** The names are stored. */
    public enum Cause {
        /** The source or the scrubber has reported a change of the document without describing it. */
        MARK,
        /** The document may have been deleted while its collection had another name. */
        POSSIBLE_DELETE,
        /** The source has reported an insert although the index had the key. */
        REPEATED_INSERT
    }

    public SuspectKey {
        causes = Sets.immutableEnumSet(causes);
    }

    public static List<SuspectKey> readAll(IndexReader index) {
        return index.readRange(IndexKeys.SUSPECTS_START, IndexKeys.SUSPECTS_END, Integer.MAX_VALUE).values().stream()
                .map(SuspectKey::decode)
                .toList();
    }

    public static SuspectKey decode(Bytes stored) {
        var reader = new BinaryReader(stored);
        reader.readVersion("suspect key", FORMAT_VERSION);
        return new SuspectKey(
                Bytes.wrap(reader.readBytes().toArray()),
                Set.copyOf(reader.readList(input -> Cause.valueOf(input.readString()))));
    }

    public Bytes encode() {
        return new BinaryWriter()
                .writeByte(FORMAT_VERSION)
                .writeBytes(indexKey)
                .writeStrings(causes.stream().map(Cause::name).toList())
                .toBytes();
    }

    public IndexChange toIndexChange() {
        return new IndexChange(IndexKeys.toSuspectKey(indexKey), encode());
    }
}
