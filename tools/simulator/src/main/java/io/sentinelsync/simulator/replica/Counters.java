package io.sentinelsync.simulator.replica;

import io.sentinelsync.simulator.SimulatorCounters;
import java.util.Map;
import java.util.stream.Collectors;

/** The names of the replicated counters. A prefix is followed by a stream or a collection ID. */
public final class Counters {
    public static final String SCANNED_BYTES_PREFIX = "scannedBytes/";
    public static final String TOKEN_ERRORS_PREFIX = "tokenErrors/";
    /** Inserted minus deleted documents. */
    public static final String ADDED_DOCUMENTS_PREFIX = "addedDocuments/";

    static final String ENTRY_INDEX = "entryIndex";
    static final String COMMIT_INDEX = "commitIndex";
    static final String TRUNCATED_INDEX = "truncatedIndex";
    static final String RETAINED_BYTES = "retainedBytes";
    static final String SERVICE_WRITES = "serviceWrites";
    /** The collection ID under which documents are saved before their first change since the backup, or 0. */
    static final String BACKUP_ID = "backupId";

    private Counters() {}

    public static SimulatorCounters summarizeValues(Map<String, Long> values) {
        return new SimulatorCounters(
                values.getOrDefault(COMMIT_INDEX, 0L),
                values.getOrDefault(TRUNCATED_INDEX, 0L),
                values.getOrDefault(RETAINED_BYTES, 0L),
                values.getOrDefault(SERVICE_WRITES, 0L),
                selectByPrefix(values, SCANNED_BYTES_PREFIX),
                selectByPrefix(values, TOKEN_ERRORS_PREFIX));
    }

    private static Map<String, Long> selectByPrefix(Map<String, Long> values, String prefix) {
        return values.entrySet().stream()
                .filter(counter -> counter.getKey().startsWith(prefix))
                .collect(Collectors.toMap(counter -> counter.getKey().substring(prefix.length()), Map.Entry::getValue));
    }
}
