package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.JsonFailures;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Exports the metadata as JSON, and parses such an export. */
public final class MetadataBackup {
    private record Document(
            int formatVersion, long version, @Nullable SortedMap<String, JsonNode> records) {}

    private static final int FORMAT_VERSION = 1;

    private MetadataBackup() {}

    public static Bytes exportMetadata(MetadataView metadata) {
        SortedMap<String, JsonNode> records = new TreeMap<>();
        metadata.computeChangesSince(MetadataView.EMPTY)
                .getWrites()
                .forEach((name, json) -> records.put(name, Json.decode(json, JsonNode.class)));
        // Dictionaries have fragments of users' rows, and a restored stream trains new ones.
        records.keySet().removeAll(metadata.listNames(RowDictionary.TABLE));
        return Json.encode(new Document(FORMAT_VERSION, metadata.getVersion(), records));
    }

    public static MetadataView parseExport(Bytes json) {
        Document document;
        try {
            document = Json.MAPPER.readValue(json.toArray(), Document.class);
        } catch (IOException e) {
            throw new ServiceException(
                    CoreError.MALFORMED_DATA, "The metadata export is invalid: " + JsonFailures.describeFailure(e), e);
        }
        if (document == null || document.records() == null) {
            throw new ServiceException(
                    CoreError.MALFORMED_DATA, "The JSON is not a metadata export: it has no \"records\".");
        }
        if (document.formatVersion() != FORMAT_VERSION) {
            throw new ServiceException(
                    CoreError.UNKNOWN_FORMAT_VERSION,
                    "The metadata export has format version %d; this release reads version %d."
                            .formatted(document.formatVersion(), FORMAT_VERSION));
        }
        var changes = new MetadataChanges();
        document.records().forEach((name, value) -> changes.getWrites().put(name, Json.encode(value)));
        return MetadataView.EMPTY.applyChanges(document.version(), changes);
    }
}
