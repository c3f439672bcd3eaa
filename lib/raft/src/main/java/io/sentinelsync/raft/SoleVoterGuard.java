package io.sentinelsync.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * Detects a member that has resumed as the sole voter from a disk older than its group's growth (I9). Such a member elects itself
 * in a high term, so the usual comparison of logs would prefer it to an intact majority. Thread-safe.
 *
 * <p>All its configurations since that resume have one voter. So its log lacks any later configuration of several voters that
 * another member has committed.
 */
final class SoleVoterGuard {
    /**
     * One member's part of the comparison.
     *
     * @param soleVoterSince the end of its log when it first resumed alone; null unless it has been the sole voter since
     * @param sharedConfiguration its latest committed configuration; null unless that has several voters
     */
    record Evidence(
            @Nullable EntryId soleVoterSince, @Nullable EntryId sharedConfiguration) {
        static final Evidence NONE = new Evidence(null, null);

        boolean lacksConfigurationOf(Evidence other) {
            return soleVoterSince != null
                    && other.sharedConfiguration != null
                    && soleVoterSince.precedes(other.sharedConfiguration);
        }
    }

    private final GroupContext group;
    private volatile LogEntryProto committedConfiguration = LogEntryProto.getDefaultInstance();

    SoleVoterGuard(GroupContext group) {
        this.group = group;
    }

    /** Call it with the server stopped. */
    void loadConfiguration() throws IOException {
        committedConfiguration = group.getDirectory().readConfiguration().orElse(LogEntryProto.getDefaultInstance());
    }

    /** Call it before the server starts with a log that ends at {@code lastEntry}. */
    void recordResume(EntryId lastEntry, boolean isSoleVoter) throws IOException {
        LogDirectory directory = group.getDirectory();
        if (isSoleVoter != (directory.getManifest().soleVoterSince() != null)) {
            directory.writeSoleVoterSince(isSoleVoter ? lastEntry : null);
        }
    }

    /** Call it for each applied configuration, from one thread. It ignores those that a restart replays. */
    void recordConfiguration(LogEntryProto configuration) {
        if (configuration.getIndex() < committedConfiguration.getIndex()) {
            return;
        }
        committedConfiguration = configuration;
        if (hasSeveralVoters(configuration)
                && group.getDirectory().getManifest().soleVoterSince() != null) {
            MemberExecutor.runGuarded(() -> group.getDirectory().writeSoleVoterSince(null), group::reportFatalError);
        }
    }

    /** {@code voterCount} is that of the latest configuration, committed or not. */
    Evidence getEvidence(int voterCount) {
        LogEntryProto committed = committedConfiguration;
        return new Evidence(
                voterCount == 1 ? group.getDirectory().getManifest().soleVoterSince() : null,
                hasSeveralVoters(committed) ? new EntryId(committed.getTerm(), committed.getIndex()) : null);
    }

    /** Fails if this is a sole voter that must not replace the log of {@code added}, which has reported {@code evidence}. */
    void checkAddition(Member added, Evidence evidence) throws IOException {
        Evidence local = getEvidence(1);
        if (local.lacksConfigurationOf(evidence)) {
            throw new IOException(
                    "this node resumed alone at %s from an old disk, and lacks the configuration at %s that nodeId=%s has committed. Remedy: start the other voters, or restart this node with an empty disk"
                            .formatted(local.soleVoterSince(), evidence.sharedConfiguration(), added.id()));
        }
    }

    private static boolean hasSeveralVoters(LogEntryProto configuration) {
        return configuration.hasConfigurationEntry()
                && RatisPeers.listVoters(configuration).size() > 1;
    }
}
