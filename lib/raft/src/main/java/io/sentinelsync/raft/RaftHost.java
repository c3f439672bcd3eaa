package io.sentinelsync.raft;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.Rpc;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** The Raft groups of one node. Thread-safe. Opening, deleting and closing block on the disk, never on other nodes. */
public interface RaftHost extends AutoCloseable {
    /**
     * Starts a host that stores its logs under {@code directory}. {@code onFatalError} is called when a disk or a state
     * machine fails, and must stop the node without blocking.
     */
    static RaftHost start(NodeId nodeId, Path directory, Rpc rpc, Consumer<Throwable> onFatalError) {
        return start(nodeId, directory, rpc, ClusterStateProvider.NONE, onFatalError);
    }

    static RaftHost start(
            NodeId nodeId,
            Path directory,
            Rpc rpc,
            ClusterStateProvider stateProvider,
            Consumer<Throwable> onFatalError) {
        return new RatisHost(nodeId, directory, rpc, stateProvider, onFatalError);
    }

    /**
     * Opens this node's member of a group. The restart rule (I9) is applied inside: the disk may be empty, old or torn.
     *
     * @param groupId a stream shard's group uses {@code ShardId.value()}; 0 is the metadata group
     * @param members the initial voters if {@code founding}, identical on every founder; otherwise the current members
     * @param founding whether this node is an initial voter. It is safe to pass true at every start: the group is
     *     founded only if the other founders are empty too. With false, the member waits for the leader to add it.
     */
    ReplicatedLog openLog(long groupId, List<Member> members, boolean founding, LogStateMachine stateMachine);

    /** Closes the log if it is open and deletes its files. */
    void deleteLog(long groupId);

    Optional<ReplicatedLog> findLog(long groupId);

    /** Returns {@link VoterHistory#UNKNOWN} unless the log is open. Does not block. */
    VoterHistory getVoterHistory(long groupId);

    /**
     * Asks {@code remainingMembers}, which are all of a group's members and joining members except those that will never return,
     * whether they lack a majority of its voters. Completes with false while one of them does not answer. This node need
     * not be a member. Never fails.
     */
    CompletableFuture<Boolean> hasLostMajority(long groupId, List<Member> remainingMembers);

    /**
     * Asks {@code member} whether its log of a group is open and has caught up since it was last empty. Completes with false
     * if the member does not answer within 10 s. This node need not be a member. Never fails.
     */
    CompletableFuture<Boolean> hasIntactLog(long groupId, Member member);

    /** Asks {@code member} whether it has opened its log of a group, which can be empty. Never fails. */
    CompletableFuture<Boolean> hasOpenLog(long groupId, Member member);

    /** Returns the groups that have files on this node, open or not. */
    Set<Long> listStoredGroups();

    /**
     * Registers a non-blocking function from a group ID to the highest committed index that this node has seen outside
     * Raft, or 0. A bare majority does not resume while a reachable node has seen more than its logs hold.
     */
    void addSeenIndexSource(LongUnaryOperator seenIndexByGroup);

    /** Returns the longest time for which a log has had an entry unsynced, as seen by earlier calls. Call it from one thread. */
    long sampleSyncDelayNanos();

    /**
     * Prepares a stop: hands over every group, declines later transfers and campaigns only if no other member wins. It
     * retries for up to 5 s, unless every other voter is disconnected or declines to lead. Never fails.
     */
    CompletableFuture<Void> handOverLeadership();

    @Override
    void close();
}
