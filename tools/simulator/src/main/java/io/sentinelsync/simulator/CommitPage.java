package io.sentinelsync.simulator;

import com.github.luben.zstd.Zstd;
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

    /** Compresses an encoded page, because every generator process reads all commits. */
    public static Bytes compressPage(Bytes encoded) {
        return Bytes.wrap(Zstd.compress(encoded.toArray(), 1));
    }

    /** Decodes a compressed page, which starts at a batch boundary, and keeps the records after {@code afterIndex}. */
    static CommitPage decodePage(Bytes compressed, long afterIndex) {
        byte[] frame = compressed.toArray();
        Bytes encoded = Bytes.wrap(Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame))));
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
