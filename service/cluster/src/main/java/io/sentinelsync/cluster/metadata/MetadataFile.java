package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A checksummed file that holds an image and, on a voter, what the state machine needs besides it. */
record MetadataFile(MetadataImage image, long lastUpdateVersion, List<Long> recentCommandIds) {
    static final MetadataFile EMPTY = new MetadataFile(MetadataImage.EMPTY, 0, List.of());

    private static final Logger LOG = LoggerFactory.getLogger(MetadataFile.class);

    /** Returns {@link #EMPTY} for a missing or damaged file, whose content then comes from the log or the leader. */
    static MetadataFile readFile(Path file) throws IOException {
        if (!Files.exists(file)) {
            return EMPTY;
        }
        Bytes content = Bytes.wrap(Files.readAllBytes(file));
        var reader = new BinaryReader(content);
        if (content.length() < Long.BYTES
                || reader.readLong()
                        != content.slice(Long.BYTES, content.length() - Long.BYTES)
                                .computeHash()) {
            LOG.warn("Ignoring {}: its checksum does not match", file);
            return EMPTY;
        }
        MetadataImage image = MetadataImage.EMPTY.applyDelta(MetadataImage.Delta.readFrom(reader));
        return new MetadataFile(image, reader.readLong(), reader.readList(BinaryReader::readLong));
    }

    void writeFile(Path file) throws IOException {
        var writer = new BinaryWriter();
        image.computeDelta(MetadataImage.EMPTY).writeTo(writer);
        Bytes body = writer.writeLong(lastUpdateVersion)
                .writeList(recentCommandIds, (id, output) -> output.writeLong(id))
                .toBytes();
        DurableFiles.writeFile(
                file,
                new BinaryWriter().writeLong(body.computeHash()).writeRaw(body).toBytes());
    }
}
