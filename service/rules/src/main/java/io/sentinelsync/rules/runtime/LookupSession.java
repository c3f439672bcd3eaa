package io.sentinelsync.rules.runtime;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.RulesError;
import io.sentinelsync.rules.SyncRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The lookups of one bucket resolution, each read once, and the limits on its work. Not thread-safe. */
final class LookupSession {
    /** Allows a chain of two lookups for each bucket. */
    private static final int MAX_LOOKUP_COUNT = 2 * SyncRules.MAX_BUCKETS_PER_CONNECTION;

    private static final int MAX_JOINED_ROW_COUNT = 500_000;
    /** Bounds both the time of a resolution and the text that it allocates. */
    private static final int MAX_WORK_UNITS = 1_000_000;

    private static final int CHARACTERS_PER_WORK_UNIT = 16;

    private final LookupSource source;
    private final Map<String, List<List<String>>> rowsByBucket = new TreeMap<>();
    private boolean isComplete = true;
    private long joinedRowCount;
    private long workUnits;

    LookupSession(LookupSource source) {
        this.source = source;
    }

    static ServiceException createLimitError(String ruleName, int limit, String unit) {
        return new ServiceException(
                RulesError.TOO_MANY_BUCKETS,
                ("Rule '%s' takes the connection past the limit of %d %s, so the connection cannot sync. "
                                + "Remedy: partition the rule by a field with fewer distinct values, or subscribe to less.")
                        .formatted(ruleName, limit, unit));
    }

    /** Returns the rows of a lookup bucket; none if it is not loaded, which makes the session incomplete. */
    List<List<String>> readRows(String bucket, String ruleName) {
        List<List<String>> rows = rowsByBucket.get(bucket);
        if (rows != null) {
            return rows;
        }
        if (rowsByBucket.size() == MAX_LOOKUP_COUNT) {
            throw createLimitError(ruleName, MAX_LOOKUP_COUNT, "lookups");
        }
        rows = new ArrayList<>();
        Collection<Bytes> encodedRows = source.getRows(bucket);
        if (encodedRows == null) {
            isComplete = false;
        } else {
            for (Bytes encodedRow : encodedRows) {
                rows.add(ParameterEncoding.decodeLookupRow(encodedRow));
            }
        }
        rowsByBucket.put(bucket, rows);
        return rows;
    }

    void countJoinedRows(int rowCount, String ruleName) {
        joinedRowCount += rowCount;
        if (joinedRowCount > MAX_JOINED_ROW_COUNT) {
            throw createLimitError(ruleName, MAX_JOINED_ROW_COUNT, "joined parameter rows");
        }
        countWork(rowCount, ruleName);
    }

    /** Counts the evaluation of one value, whose text has {@code characterCount} characters. */
    void countValue(long characterCount, String ruleName) {
        countWork(1 + characterCount / CHARACTERS_PER_WORK_UNIT, ruleName);
    }

    private void countWork(long units, String ruleName) {
        workUnits += units;
        if (workUnits > MAX_WORK_UNITS) {
            throw createLimitError(ruleName, MAX_WORK_UNITS, "work units of evaluated parameters and bucket names");
        }
        source.countWork(units);
    }

    boolean isComplete() {
        return isComplete;
    }

    List<String> getConsultedBuckets() {
        return List.copyOf(rowsByBucket.keySet());
    }
}
