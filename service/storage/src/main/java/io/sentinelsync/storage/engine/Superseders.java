package io.sentinelsync.storage.engine;

import java.util.HashMap;
import java.util.Map;

/** Finds the last operation of each row among some index entries. That operation supersedes the row's earlier ones. */
final class Superseders {
    private final Map<RowHash, IndexEntry> lastEntries = new HashMap<>();
    private long lastOpId;

    /** Entries must be added in ID order. */
    void addEntry(IndexEntry entry) {
        lastEntries.put(entry.rowHash(), entry);
        lastOpId = entry.opId();
    }

    boolean isSuperseded(IndexEntry entry) {
        IndexEntry last = lastEntries.get(entry.rowHash());
        return last != null && last.opId() > entry.opId();
    }

    int getRowCount() {
        return lastEntries.size();
    }

    /** Returns 0 if no entry was added. */
    long getLastOpId() {
        return lastOpId;
    }
}
