package io.sentinelsync.bench.access;

import io.sentinelsync.bench.check.Commit;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The fixed-size form in which {@link CommitLogRelay} stores and sends commits. A record's position is its index. */
record CommitRecords(List<String> collections) {
    static final int RECORD_BYTES = Short.BYTES + 1 + 2 * Long.BYTES + 3 * Integer.BYTES;

    /** A page with fewer records ends with the last commit. */
    static final int MAX_PAGE_RECORDS = 50_000;

    /** Starts every page. It differs between format versions, and between workloads with other collections. */
    int computeHeader() {
        return List.of("commit records, version 1", collections).hashCode();
    }

    void writeCommit(Commit commit, DataOutput output) throws IOException {
        output.writeShort(collections.indexOf(commit.collection()));
        output.writeLong(commit.id());
        output.writeBoolean(commit.isDeletion());
        output.writeInt(commit.owner());
        output.writeInt(commit.version());
        output.writeInt(commit.target());
        output.writeLong(commit.writeTag());
    }

    Commit readCommit(long index, ByteBuffer input) {
        return new Commit(
                index,
                collections.get(input.getShort()),
                input.getLong(),
                input.get() != 0,
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.getLong());
    }
}
