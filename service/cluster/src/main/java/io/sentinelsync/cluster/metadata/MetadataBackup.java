package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Exports the metadata as JSON, and restores from it what cannot be recomputed from the source. */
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
        Document document = Json.decode(json, Document.class);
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

    /**
     * Adds to {@code changes} each rule set of {@code backup} that {@code current} lacks, at its active version, and
     * returns their names. Streams get new IDs, because clients hold the old IDs' history. Nodes and placement describe
     * the old machines and are not restored. For use inside {@link Metadata#update}.
     */
    public static List<String> restoreRuleSets(MetadataView backup, MetadataView current, MetadataChanges changes) {
        List<String> restoredNames = new ArrayList<>();
        for (RuleSetRecord ruleSet : backup.list(RuleSetRecord.TABLE)) {
            if (current.get(RuleSetRecord.TABLE.getKey(ruleSet.name())).isPresent()) {
                continue;
            }
            StreamRecord stream = backup.get(StreamRecord.TABLE.getKey(ruleSet.activeStream()))
                    .orElseThrow(() -> new ServiceException(
                            ClusterError.METADATA_RESTORE_REFUSED,
                            "The export lacks streamId=%s of ruleSet=%s. Nothing was restored."
                                    .formatted(ruleSet.activeStream(), ruleSet.name())));
            ruleSet.tokenPolicy().checkAssignable(current, ruleSet.name());
            StreamId id = StreamId.generate(ThreadLocalRandom.current());
            changes.put(
                    StreamRecord.TABLE.getKey(id),
                    new StreamRecord(id, ruleSet.name(), stream.version(), stream.rulesText(), false));
            changes.put(
                    RuleSetRecord.TABLE.getKey(ruleSet.name()),
                    new RuleSetRecord(
                            ruleSet.name(),
                            ruleSet.tokenPolicy(),
                            id,
                            null,
                            0,
                            0,
                            Math.max(ruleSet.checkpointLowerBound(), DeletedCheckpoints.readHighestId(current))));
            restoredNames.add(ruleSet.name());
        }
        return restoredNames;
    }
}
