package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import java.util.ArrayList;
import java.util.List;

/** An entry of the metadata log. Its random {@code id} makes a resent command apply once. */
sealed interface MetadataLogCommand {
    int FORMAT_VERSION = 1;

    long id();

    Bytes encodeCommand();

    /** Applies {@code changes} unless another update has committed after {@code baseVersion}. */
    record Update(long id, long baseVersion, MetadataChanges changes) implements MetadataLogCommand {
        @Override
        public Bytes encodeCommand() {
            BinaryWriter writer = new BinaryWriter()
                    .writeByte(FORMAT_VERSION)
                    .writeBoolean(true)
                    .writeLong(id);
            changes.writeTo(writer.writeLong(baseVersion));
            return writer.toBytes();
        }
    }

    /** Adds records to a history table and drops its oldest beyond {@code maxCount}. Conflicts with no update. */
    record Append(long id, String prefix, int maxCount, List<Bytes> records) implements MetadataLogCommand {
        @Override
        public Bytes encodeCommand() {
            return new BinaryWriter()
                    .writeByte(FORMAT_VERSION)
                    .writeBoolean(false)
                    .writeLong(id)
                    .writeString(prefix)
                    .writeInt(maxCount)
                    .writeList(records, Codec.BYTES.encoder())
                    .toBytes();
        }

        MetadataChanges computeChanges(MetadataView metadata, long index) {
            var changes = new MetadataChanges();
            var table = new MetadataTable<>(prefix, Object.class);
            List<String> names = new ArrayList<>(metadata.listNames(table));
            for (int position = 0; position < records.size(); position++) {
                String name =
                        table.getKey("%016x-%04x".formatted(index, position)).name();
                names.add(name);
                changes.getWrites().put(name, records.get(position));
            }
            names.subList(0, Math.max(0, names.size() - maxCount))
                    .forEach(name -> changes.getWrites().put(name, Bytes.EMPTY));
            return changes;
        }
    }

    static MetadataLogCommand decodeCommand(Bytes entry) {
        BinaryReader reader = new BinaryReader(entry).checkVersion("metadata command", FORMAT_VERSION);
        return reader.readBoolean()
                ? new Update(reader.readLong(), reader.readLong(), MetadataChanges.readFrom(reader))
                : new Append(
                        reader.readLong(),
                        reader.readString(),
                        reader.readInt(),
                        reader.readList(BinaryReader::readBytes));
    }
}
