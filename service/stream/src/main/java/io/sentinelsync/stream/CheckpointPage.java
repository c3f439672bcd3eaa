package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Codec;
import java.util.List;

/**
 * One shard's head and some of its checkpoints.
 *
 * @param head includes every entry that was committed before the read
 * @param records the consecutive records up to the requested ID, newest first. It is empty only if the shard has none
 */
public record CheckpointPage(StreamHead head, List<CheckpointRecord> records) {
    public static final Codec<CheckpointPage> CODEC = new Codec<>(CheckpointPage::writeTo, CheckpointPage::readFrom);

    private void writeTo(BinaryWriter writer) {
        head.writeTo(writer);
        writer.writeList(records, CheckpointRecord::writeTo);
    }

    private static CheckpointPage readFrom(BinaryReader reader) {
        return new CheckpointPage(StreamHead.readFrom(reader), reader.readList(CheckpointRecord::readFrom));
    }
}
