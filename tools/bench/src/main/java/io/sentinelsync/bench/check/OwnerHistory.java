package io.sentinelsync.bench.check;

import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.StreamContent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.Collections;

/**
 * Every change to the documents of one owner, in commit order, shared by all tablets and streams that read them.
 * Positions below 0 are the base documents, presented as insertions at commit index 0 and not stored.
 */
final class OwnerHistory {
    private final Fleet fleet;
    private final long ownerKey;
    private final int region;
    private final LongList commitIndexes = new LongArrayList();
    private final LongList documentKeys = new LongArrayList();
    private final LongList writeTags = new LongArrayList();
    private final IntList versions = new IntArrayList();
    private final BitSet additions = new BitSet();

    OwnerHistory(Fleet fleet, long ownerKey) {
        this.fleet = fleet;
        this.ownerKey = ownerKey;
        this.region = fleet.getTopology().getRegion(Keys.getScope(ownerKey), Keys.getOwner(ownerKey));
    }

    /** Appends a change. {@code version} is ABSENT_VERSION if the document leaves the owner. */
    void appendChange(Commit commit, long documentKey, int version, boolean isAddition) {
        additions.set(versions.size(), isAddition);
        commitIndexes.add(commit.index());
        documentKeys.add(documentKey);
        writeTags.add(commit.writeTag());
        versions.add(version);
    }

    long getOwnerKey() {
        return ownerKey;
    }

    int getStartPosition() {
        return -fleet.countBaseDocuments(Keys.getScope(ownerKey));
    }

    int getEndPosition() {
        return versions.size();
    }

    /** Returns the position of the first change above {@code commitIndex}. */
    int findPositionAfter(long commitIndex) {
        int match = Collections.binarySearch(commitIndexes, commitIndex);
        return match >= 0 ? match + 1 : -match - 1;
    }

    long getCommitIndex(int position) {
        return position < 0 ? 0 : commitIndexes.getLong(position);
    }

    long getDocumentKey(int position) {
        return position < 0 ? fleet.getBaseDocumentKey(ownerKey, -position - 1) : documentKeys.getLong(position);
    }

    int getVersion(int position) {
        return position < 0 ? Documents.INITIAL_VERSION : versions.getInt(position);
    }

    long getWriteTag(int position) {
        return writeTags.getLong(position);
    }

    /** Returns whether the owner did not have the document before the change. */
    boolean isAddition(int position) {
        return position < 0 || additions.get(position);
    }

    boolean isVisible(int position, StreamContent view) {
        return view.includesDocument(getDocumentKey(position), region);
    }
}
