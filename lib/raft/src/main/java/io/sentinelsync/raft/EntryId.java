package io.sentinelsync.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The term and index of a log entry, ordered as Raft orders logs in an election. */
record EntryId(long term, long index) implements Comparable<EntryId> {
    /** The last entry of an empty log. */
    static final EntryId NONE = new EntryId(0, -1);

    static EntryId of(@Nullable TermIndex termIndex) {
        return termIndex == null ? NONE : new EntryId(termIndex.getTerm(), termIndex.getIndex());
    }

    TermIndex toTermIndex() {
        return TermIndex.valueOf(term, index);
    }

    boolean precedes(EntryId other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(EntryId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
