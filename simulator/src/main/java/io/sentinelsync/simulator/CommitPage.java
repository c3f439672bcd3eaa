package io.sentinelsync.simulator;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive commits.
 *
 * @param complete whether the page reaches every commit that was acknowledged or delivered before it was requested
 */
public record CommitPage(List<CommitRecord> records, boolean complete) {
    public static final int FORMAT_VERSION = 1;

    /** Decodes a page, which starts at a batch boundary, and keeps the records after {@code afterIndex}. */
    static CommitPage decodePage(Bytes encoded, long afterIndex) {
        var reader = new BinaryReader(encoded).checkVersion("commit page", FORMAT_VERSION);
        boolean isComplete = reader.readBoolean();
        List<CommitRecord> records = new ArrayList<>();
        while (reader.hasRemaining()) {
            CommitRecord commit = CommitRecord.readFrom(reader);
            if (commit.index() > afterIndex) {
                records.add(commit);
            }
        }
        return new CommitPage(records, isComplete);
    }
}
