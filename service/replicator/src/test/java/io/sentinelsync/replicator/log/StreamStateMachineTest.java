package io.sentinelsync.replicator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.index.IndexBudget;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.FeedError;
import io.sentinelsync.stream.feed.StorageProgress;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonInt32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the state machine and the feed source on a real log of one member and a real document index. */
class StreamStateMachineTest {
    private static final NodeId NODE_ID = new NodeId("node-1");
    private static final long MAX_LOG_BYTES = 800;
    private static final Bytes KEY = IndexKeys.encodeDocumentKey("orders", DocumentKey.fromBsonValue(new BsonInt32(1)));

    static final class RecordingOwner implements StreamStateMachine.Owner {
        final List<FeedEntry> publishedEntries = new CopyOnWriteArrayList<>();
        volatile StreamHead resetHead;
        volatile long flushedIndex;
        volatile long firstLogIndex;
        volatile long maxRetainedEntryCount = Long.MAX_VALUE;
        volatile Supplier<List<LogRetention.LogReader>> readers = () ->
                List.of(new LogRetention.LogReader(new StorageProgress(flushedIndex, flushedIndex, null), true, false));

        @Override
        public void publishEntry(FeedEntry entry) {
            publishedEntries.add(entry);
        }

        @Override
        public void resetHead(StreamHead head) {
            resetHead = head;
        }

        @Override
        public List<LogRetention.LogReader> listLogReaders() {
            return readers.get();
        }

        @Override
        public long getMaxRetainedEntryCount() {
            return maxRetainedEntryCount;
        }

        @Override
        public long getFirstLogIndex() {
            return firstLogIndex;
        }

        @Override
        public void recordDiskWrite(long byteCount) {}

        @Override
        public boolean hasDiskSpace() {
            return true;
        }

        @Override
        public long getLogShareBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean canLead() {
            return true;
        }

        @Override
        public void onLeadershipChanged(boolean isLeader) {}
    }

    @TempDir
    Path directory;

    private final RocksResources resources = new RocksResources(16 << 20);
    private final RecordingOwner owner = new RecordingOwner();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private Rpc rpc;
    private RaftHost host;
    private RocksIndex index;
    private StreamStateMachine stateMachine;
    private ReplicatedLog log;
    private LogFeedSource feed;

    @BeforeEach
    void startMember() throws IOException {
        rpc = Rpc.start(RpcSettings.forLoopback(0));
        host = RaftHost.start(NODE_ID, directory.resolve("raft"), rpc, fatalErrors::add);
        openLog();
    }

    @AfterEach
    void stopMember() {
        closeLog();
        host.close();
        rpc.close();
        resources.close();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void rejectsRepeatedAndStaleEntriesAndOmitsThemFromFeed() {
        Bytes first = encodeEntry(0, 1);
        Bytes second = encodeEntry(first.computeHash(), 2);
        Bytes stale = encodeEntry(first.computeHash(), 9);
        Bytes third = encodeEntry(second.computeHash(), 3);

        List<Boolean> results = Stream.of(first, first, second, stale, third)
                .map(entry -> log.append(entry).join().equals(StreamStateMachine.ACCEPTED))
                .toList();

        assertThat(results).containsExactly(true, false, true, false, true);
        assertThat(index.readValue(KEY)).isEqualTo(encodeVersion(3));
        List<FeedEntry> published = owner.publishedEntries;
        assertThat(feed.readEntries(LogPosition.START, Integer.MAX_VALUE))
                .hasSize(3)
                .isEqualTo(published);
        assertThat(feed.readEntries(published.get(0).head().position(), 1)).containsExactly(published.get(1));
        assertThat(feed.readEntries(published.get(2).head().position(), 1)).isEmpty();
    }

    @Test
    void reportsPositionThatIsNotInLog() {
        appendVersions(3);

        for (FeedEntry entry : owner.publishedEntries) {
            var position = new LogPosition(entry.head().position().index(), 42);
            assertThatThrownBy(() -> feed.readEntries(position, 1))
                    .matches(failure -> ServiceException.hasCode(failure, FeedError.FEED_DIVERGED));
        }
    }

    @Test
    void replaysUnflushedEntriesAfterRestart() throws IOException {
        appendVersions(2);
        index.flush();
        appendVersions(2);
        AppliedState expected = stateMachine.getState();

        closeLog();
        openLog();

        assertThat(stateMachine.getState()).isEqualTo(expected);
        assertThat(index.readValue(KEY)).isEqualTo(encodeVersion(4));
    }

    @Test
    void withholdsLatestHeadAfterFullOutageUntilRecoveryIsVerified() throws IOException {
        appendVersions(1);
        closeLog();
        openLog();

        assertThatThrownBy(feed.readLatestHead()::join)
                .matches(failure -> ServiceException.hasCode(failure, FeedError.STREAM_RECOVERING));
        log.markRecoveryVerified();
        assertThat(feed.readLatestHead().join().checkpointId()).isEqualTo(CheckpointIds.fromCounter(1));
    }

    @Test
    void rebuildsCorruptedIndexFromLog() throws IOException {
        appendVersions(3);
        index.flush();
        closeLog();
        try (DirectoryStream<Path> tables = Files.newDirectoryStream(directory.resolve("stream/index"), "*.sst")) {
            Path table = Iterables.getLast(tables);
            Files.write(table, new byte[(int) Files.size(table)]);
        }

        openLog();

        assertThat(index.readValue(KEY)).isEqualTo(encodeVersion(3));
    }

    @Test
    void installsSnapshotOnAnotherMemberAndResetsIt() throws IOException {
        appendVersions(3);
        log.close();
        Path snapshot = directory.resolve("snapshot");
        long snapshotIndex = stateMachine.writeRaftSnapshot(snapshot);
        var otherIndex = new RocksIndex(
                resources, directory.resolve("other"), Runnable::run, new IndexBudget(512 << 20, () -> 16));

        try (var other = new StreamStateMachine(otherIndex, MAX_LOG_BYTES, Runnable::run, owner)) {
            other.installRaftSnapshot(snapshot);
            assertThat(other.getState()).isEqualTo(stateMachine.getState());
            assertThat(other.getDurableIndex()).isEqualTo(snapshotIndex);
            assertThat(otherIndex.readValue(KEY)).isEqualTo(encodeVersion(3));
            assertThat(owner.resetHead).isEqualTo(stateMachine.getState().head());

            other.reset();
            assertThat(otherIndex.readValue(KEY)).isNull();
            assertThat(owner.resetHead).isEqualTo(StreamHead.INITIAL);
        }
    }

    @Test
    void purgesOnlyWhatStorageAndIndexHaveFlushed() {
        appendVersions(3);
        log.close();
        long lastIndex = stateMachine.getState().head().position().index();
        assertThat(stateMachine.flush()).isZero();

        owner.flushedIndex = lastIndex - 1;
        assertThat(stateMachine.flush()).isEqualTo(lastIndex - 1);

        owner.flushedIndex = lastIndex + 5;
        assertThat(stateMachine.flush()).isEqualTo(lastIndex);
    }

    @Test
    void retainsLogForUnreportedStorageNodeUpToLimitAfterRestart() {
        appendVersions(20);
        log.close();
        long lastIndex = stateMachine.getState().head().position().index();
        stateMachine = new StreamStateMachine(index, MAX_LOG_BYTES, Runnable::run, owner);
        owner.firstLogIndex = lastIndex;
        owner.readers = () -> List.of(
                new LogRetention.LogReader(StorageProgress.NONE, false, false),
                LogRetentionTest.createReader(lastIndex, 0, 256));

        assertThat(stateMachine.flush()).isEqualTo(lastIndex - 1);

        for (int offset = 1; offset <= 20; offset++) {
            stateMachine.apply(
                    lastIndex + offset,
                    encodeEntry(stateMachine.getState().head().position().hash(), 20 + offset));
        }
        assertThat(stateMachine.flush()).isEqualTo(lastIndex);
    }

    @Test
    void refusedHeadReadAppendsNothing() throws IOException {
        appendVersions(1);
        closeLog();
        openLog();
        assertThat(log.isRecoveryUnverified()).isTrue();
        long appliedIndex = log.commitNoOp().join();

        assertThatThrownBy(feed.readLatestHead()::join)
                .matches(failure -> ServiceException.hasCode(failure, FeedError.STREAM_RECOVERING));

        assertThat(log.getAppliedIndex()).isEqualTo(appliedIndex);
    }

    private void openLog() throws IOException {
        index = new RocksIndex(
                resources, directory.resolve("stream"), Runnable::run, new IndexBudget(512 << 20, () -> 16));
        stateMachine = new StreamStateMachine(index, MAX_LOG_BYTES, Runnable::run, owner);
        log = host.openLog(1, List.of(new Member(NODE_ID, rpc.getAddress())), true, stateMachine);
        feed = new LogFeedSource(stateMachine, () -> Optional.of(log));
        await().atMost(Duration.ofMinutes(1)).until(log::isLeader);
    }

    private void closeLog() {
        log.close();
        stateMachine.close();
    }

    private void appendVersions(int count) {
        for (int appendedCount = 0; appendedCount < count; appendedCount++) {
            StreamHead head = stateMachine.getState().head();
            log.append(encodeEntry(head.position().hash(), CheckpointIds.toCounter(head.checkpointId()) + 1))
                    .join();
        }
    }

    /** Returns an entry that publishes one version of a row in two buckets. */
    static Bytes encodeEntry(long predecessorHash, long version) {
        long checkpointId = CheckpointIds.fromCounter(version);
        Bytes rowKey = new RowKey("orders", "1", "subkey").encode();
        var position =
                new ResumePosition(new ResumeToken(Bytes.fromUtf8("token")), new SentinelId(1, version, -7), 2, -3);
        return new LogEntry(
                        predecessorHash,
                        new StreamProgress(
                                StreamState.STREAMING,
                                checkpointId,
                                checkpointId,
                                version,
                                0,
                                version,
                                2 * version,
                                0,
                                position,
                                RulesRevisions.INITIAL),
                        List.of(new ObservedRequest(1, version, checkpointId)),
                        List.of(
                                new Operation(
                                        "first",
                                        checkpointId - 1,
                                        Operation.Kind.PUT,
                                        5,
                                        rowKey,
                                        encodeVersion(version)),
                                new Operation(
                                        "second", checkpointId, Operation.Kind.PUT, 5, rowKey, encodeVersion(version))),
                        List.of(new IndexChange(KEY, encodeVersion(version))))
                .encode();
    }

    private static Bytes encodeVersion(long version) {
        return IndexRecords.encodeRows(List.of(new Row("", Bytes.EMPTY, Bytes.EMPTY, version)));
    }
}
