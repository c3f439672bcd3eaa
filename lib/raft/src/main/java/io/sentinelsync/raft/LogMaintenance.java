package io.sentinelsync.raft;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic work of a running member: leader health, state flushes and purging. */
final class LogMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(LogMaintenance.class);
    private static final long QUORUM_SILENCE_NANOS =
            FailureTimeouts.scaleMillis(400).toNanos();

    /** The log that is kept for an absent member, so that a restart does not cost it a snapshot. */
    private static final long MAX_RETAINED_BYTES = 512L << 20;

    /** A purge waits behind the queued entries, so one segment at a time would not keep up with a snapshot. */
    private static final int MAX_OPEN_SEGMENT_COUNT = 32;

    private final LeaderWatchdog watchdog = new LeaderWatchdog();
    private volatile long logBytes;

    @GuardedBy("this")
    private long purgesResumeNanos = System.nanoTime();

    long getLogBytes() {
        return logBytes;
    }

    synchronized void suspendPurges(Duration duration) {
        purgesResumeNanos = System.nanoTime() + duration.toNanos();
    }

    synchronized LogIndexRange writeBackup(RatisMember member, Path hostDirectory, Path stateDirectory)
            throws IOException {
        return LogBackup.writeBackup(member, hostDirectory, stateDirectory);
    }

    /** Does not block. Called from the host's timer thread only. */
    void superviseLeadership(RatisMember member) {
        RaftServer.Division division = member.getDivision();
        LogStateMachine stateMachine = member.getGroup().getStateMachine();
        watchdog.recordBulkLoad(
                stateMachine.isBulkLoading() || stateMachine.isReducingBacklog(),
                division.getInfo().getCurrentTerm());
        if (!division.getInfo().isLeader()) {
            watchdog.clearSamples();
            member.getElectionTimer().onTick();
            return;
        }
        member.getElectionTimer().resetTicks();
        long flushIndex = division.getRaftLog().getFlushIndex();
        long lowestIndex = flushIndex;
        long slowestFollowerIndex = Long.MAX_VALUE;
        boolean hasFastFollower = false;
        int voterCount = 1;
        int responsiveCount = 1;
        boolean reachable = false;
        for (PipelinedAppender appender : member.getAppenders()) {
            boolean isJoining = appender.isJoining();
            lowestIndex = Math.min(lowestIndex, appender.getMatchIndex());
            if (division.getRaftConf().getPeer(appender.getFollowerId()) != null) {

                voterCount++;
                if (appender.getSilenceNanos() < QUORUM_SILENCE_NANOS) {
                    responsiveCount++;
                    slowestFollowerIndex = Math.min(slowestFollowerIndex, appender.getMatchIndex());
                    hasFastFollower |= appender.getHealth().isSyncFast();
                    reachable |= appender.getHealth().reachesLeader();
                }
            } else if (!isJoining && appender.isRunning() && member.getAdapter().isLeading()) {
                // Elected in a joint configuration, Ratis keeps the removed voter's appender and cannot add it again.
                LOG.info("The leader of {} steps down after completing a membership change", member.getGroup());
                Futures.ignoreResult(member.getLeaderOperations().stepDown());
                return;
            }
        }
        member.setReplicatedIndex(lowestIndex);
        boolean hasQuorum = 2 * responsiveCount > voterCount;
        if (!hasQuorum && toleratesSilence(member)) {
            watchdog.clearSamples();
            return;
        }
        watchdog.setToleratedTicks(member.getHost().localDelays().computeToleratedTicks(System.nanoTime()));
        // When load saturates every disk, the leader is behind by chance and no follower would do better.
        long followerIndex = hasFastFollower ? slowestFollowerIndex : -1;
        // A node with a stalled loop answers heartbeats, but no other calls.
        boolean isStalled = member.getHost().rpc().hasStalledLoop();
        switch (watchdog.recordSample(
                hasQuorum, (reachable && !isStalled) || voterCount == 1, flushIndex, followerIndex)) {
            case NONE -> {}
            case STEP_DOWN -> {
                LOG.warn(
                        "The leader of {} steps down: {} of {} voters respond",
                        member.getGroup(),
                        responsiveCount,
                        voterCount);
                // Its vote requests would reset the followers' election timers.
                Futures.ignoreResult(member.getLeaderOperations().stepDown(Duration.ofSeconds(1)));
            }
            case HAND_OVER -> {
                LOG.warn("The leader of {} hands over: {}", member.getGroup(), describeFault(isStalled, reachable));
                Futures.ignoreResult(member.getLeaderOperations().handOverLeadership());
            }
        }
    }

    /**
     * Returns whether a leader without prompt replies from a majority should wait for them. A step-down only helps if the other voters
     * can elect a leader that does better, and it discards the work of the state machine's leader.
     */
    private static boolean toleratesSilence(RatisMember member) {
        List<PipelinedAppender> voters = member.getAppenders().stream()
                .filter(appender -> member.getDivision().getRaftConf().getPeer(appender.getFollowerId()) != null)
                .toList();
        int majorityCount = (voters.size() + 1) / 2 + 1;
        List<PipelinedAppender> connected = voters.stream()
                .filter(appender -> !member.getHost()
                        .rpc()
                        .isDisconnected(appender.getMember().address()))
                .toList();
        long toleratedNanos = connected.size() < majorityCount
                ? LocalDelayTracker.MAX_TOLERATED_SILENCE.toNanos()
                : Math.max(
                        QUORUM_SILENCE_NANOS,
                        member.getHost().localDelays().computeToleratedSilenceNanos(System.nanoTime()));
        long awaitedCount = connected.stream()
                .filter(appender -> appender.getUnansweredNanos() < toleratedNanos)
                .count();
        return 1 + awaitedCount >= majorityCount;
    }

    private static String describeFault(boolean isStalled, boolean isReachable) {
        if (isStalled) {
            return "an I/O thread of its node is stalled";
        }
        return isReachable ? "its disk is slower than its followers'" : "no follower's node can call it";
    }

    /**
     * Flushes the state machine and deletes the segments that neither it nor another member needs. A member that is more than
     * {@code retainedEntryCount} entries behind is given up. Blocks.
     */
    void purgeLog(RatisMember member, long retainedEntryCount) throws IOException {
        CacheEviction.requestEviction(member.getDivision().getRaftLog());
        long releasedIndex = member.getAdapter().flushState();
        long retainedIndex =
                Math.max(member.getReplicatedIndex(), member.getLastEntry().index() - retainedEntryCount);
        long shareBytes = member.getGroup().getStateMachine().getLogShareBytes();
        long byteCount = 0;
        NavigableMap<Long, Path> segments = member.getGroup().getDirectory().listSegments();
        for (Map.Entry<Long, Path> segment : segments.descendingMap().entrySet()) {
            byteCount += segment.getValue().toFile().length();
            if (byteCount > Math.min(MAX_RETAINED_BYTES, shareBytes)) {
                retainedIndex = Math.max(retainedIndex, segment.getKey());
            }
        }
        logBytes = byteCount;
        for (PipelinedAppender appender : member.getAppenders()) {
            if (appender.holdsPurge() && byteCount <= shareBytes) {
                retainedIndex = Math.min(retainedIndex, appender.getMatchIndex());
            }
        }
        // The entry at the boundary stays: a restart or a follower's next request needs its term.
        deleteSegments(member, segments, Math.min(releasedIndex, retainedIndex) - 1);
    }

    /**
     * Deletes the segments that end at or below {@code maxIndex}. Ratis unlinks a segment on the thread that appends, and
     * freeing a file's pages and blocks takes milliseconds. The kernel frees them at the last close, so this thread keeps
     * each file open until Ratis has unlinked it.
     */
    private synchronized void deleteSegments(RatisMember member, NavigableMap<Long, Path> segments, long maxIndex)
            throws IOException {
        if (System.nanoTime() - purgesResumeNanos < 0) {
            return;
        }
        // The last segment that starts at or below maxIndex + 1 has entries after maxIndex, or is still open.
        List<Long> firstIndexes =
                List.copyOf(segments.headMap(maxIndex + 1, true).keySet());
        for (int start = 0; start < firstIndexes.size() - 1 && member.isRunning(); start += MAX_OPEN_SEGMENT_COUNT) {
            long keptIndex = firstIndexes.get(Math.min(start + MAX_OPEN_SEGMENT_COUNT, firstIndexes.size() - 1));
            try (Closer files = Closer.create()) {
                for (Path file :
                        segments.subMap(firstIndexes.get(start), keptIndex).values()) {
                    try {
                        files.register(FileChannel.open(file));
                    } catch (IOException e) {
                        LOG.debug("Ratis frees file={} itself, because it cannot be opened", file, e);
                    }
                }
                member.getDivision()
                        .getRaftLog()
                        .purge(keptIndex - 1)
                        .copy()
                        // Ratis never completes a purge that is queued when the log closes.
                        .completeOnTimeout(keptIndex - 1, 1, TimeUnit.SECONDS)
                        .join();
            }
        }
    }
}
