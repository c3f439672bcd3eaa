package io.sentinelsync.raft;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file with a version byte and a JSON object. Releases before 0.5.0 neither write nor read its checksum field. */
final class ChecksummedJsonFile {
    private static final int FORMAT_VERSION = 1;
    private static final String CHECKSUM_FIELD = "checksum";

    private ChecksummedJsonFile() {}

    static void writeValue(Path file, Object value) throws IOException {
        ObjectNode fields = Json.MAPPER.valueToTree(value);
        fields.put(CHECKSUM_FIELD, Json.encode(fields).computeHash());
        DurableFiles.writeFile(
                file,
                new BinaryWriter()
                        .writeByte(FORMAT_VERSION)
                        .writeRaw(Json.encode(fields))
                        .toBytes());
    }

    /** Throws {@link DamagedFileException} for invalid content. */
    static <T> T readValue(Path file, String formatName, Class<T> type) throws IOException {
        byte[] content = Files.readAllBytes(file);
        if (content.length == 0 || content[0] == 0) {
            throw new DamagedFileException(file, "it has no format version");
        }
        Bytes json = new BinaryReader(Bytes.wrap(content))
                .checkVersion(formatName + " " + file, FORMAT_VERSION)
                .readRemaining();
        try {
            ObjectNode fields = Json.decode(json, ObjectNode.class);
            JsonNode checksum = fields.remove(CHECKSUM_FIELD);
            if (checksum != null && checksum.asLong() != Json.encode(fields).computeHash()) {
                throw new DamagedFileException(file, "checksum=%s does not match its content".formatted(checksum));
            }
            return Json.decode(json, type);
        } catch (ServiceException e) {
            throw new DamagedFileException(file, e.toString());
        }
    }
}
