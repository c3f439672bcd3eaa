package io.sentinelsync.raft;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.NodeId;
import java.util.List;

/**
 * The state of a member's log, as reported to a restarting member.
 *
 * @param recovered it has passed the restart rule in this process and caught up, so its disk is not old
 * @param intact its log is not empty and, if it once started empty, it has caught up since
 * @param founding it may found the group
 * @param historyId the random number of the group's founding; 0 while the log has no committed entry
 * @param voters the latest configuration, both halves of a joint one included
 * @param noOpCommitted it leads, and committed an entry that it appended after the request arrived
 */
record MemberReport(
        NodeId id,
        boolean recovered,
        boolean intact,
        boolean founding,
        @JsonProperty("lineage") long historyId,
        long term,
        EntryId lastEntry,
        long commitIndex,
        List<Member> voters,
        @JsonProperty("barrierCommitted") boolean noOpCommitted) {
    /** Returns the report of a member whose log the group will replace. Its term still counts. */
    MemberReport withEmptyLog() {
        return new MemberReport(id, false, false, false, 0, term, EntryId.NONE, -1, voters, false);
    }
}
