package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads an evicted segment of four uncommitted records while a new leader truncates it. The test sends the leaders' requests. */
class LogTruncationTest {
    private final CompletableFuture<Boolean> workerRelease = new CompletableFuture<>();
    private TestGroup group;
    private TestGroup.Node node;
    private RatisMember member;
    private RaftLog ratisLog;
    private Object segment;
    private long firstIndex;
    private long term;

    @BeforeEach
    void createEvictedSegment(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory, 3);
        group.awaitConvergence();
        int leader = group.awaitLeader();
        group.stopNodes((leader + 1) % 3, leader);
        node = group.getNode((leader + 2) % 3);
        member = ((RatisLog) node.log()).getRunningMember();
        ratisLog = member.getDivision().getRaftLog();
        term = member.getDivision().getInfo().getCurrentTerm() + 10;
        sendRecords(term, ratisLog.getNextIndex(), 0, 0).join();
        firstIndex = ratisLog.getNextIndex();
        sendRecords(term, firstIndex, 4, 0).join();
        // A record of a later term closes the segment.
        sendRecords(term + 1, firstIndex + 4, 1, 0).join();
        Object cache = findMethod(ratisLog, "getRaftLogCache").invoke(ratisLog);
        segment = findMethod(cache, "getSegment", long.class).invoke(cache, firstIndex);
        evictSegment();
    }

    @AfterEach
    void closeGroup() {
        workerRelease.complete(true);
        group.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void survivesTruncationOfRecordDuringItsRead(int keptRecordCount) throws Exception {
        var read = new FutureTask<>(() -> catchThrowable(() -> member.readRecord(firstIndex + 3)));
        var reader = new Thread(read);

        Object loadMonitor = segment;
        synchronized (loadMonitor) {
            reader.start();
            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> Arrays.stream(reader.getStackTrace())
                            .anyMatch(frame -> frame.getMethodName().equals("loadCache")));
            sendRecords(term + 2, firstIndex + keptRecordCount, 1, 0).join();
        }

        assertRecoverableFailure(read.get());
    }

    @Test
    void survivesReadOfKeptRecordBeforeTruncatedFileIsRenamed() throws Exception {
        blockLogWorker();
        CompletableFuture<?> truncation = sendRecords(term + 2, firstIndex + 2, 1, 0);
        evictSegment();

        Throwable failure = catchThrowable(() -> member.readRecord(firstIndex));
        workerRelease.complete(true);
        truncation.exceptionally(closed -> null).join();

        assertRecoverableFailure(failure);
        assertThat(member.readRecord(firstIndex).getTerm()).isEqualTo(term);
    }

    @Test
    void reportsMissingFileAfterTruncationAsFatal() throws Exception {
        sendRecords(term + 2, firstIndex + 2, 1, 0).join();
        evictSegment();
        Files.delete(member.getGroup().getDirectory().listSegments().get(firstIndex));

        assertThat(catchThrowable(() -> member.readRecord(firstIndex))).isInstanceOf(ServiceException.class);

        assertThat(group.fatalErrors.remove(0))
                .matches(failure -> ServiceException.hasCode(failure, RaftError.LOG_FAILED));
    }

    @Test
    void appliesKeptRecordBeforeTruncatedFileIsRenamed() throws Exception {
        blockLogWorker();
        sendRecords(term + 2, firstIndex + 2, 1, 0);
        evictSegment();

        sendRecords(term + 2, firstIndex + 2, 0, firstIndex);

        assertApplyAfterRestart();
    }

    /** The apply thread has read the entry's last fragment before the eviction, and reads the first one after it. */
    @Test
    void joinsKeptFragmentsBeforeTruncatedFileIsRenamed() throws Exception {
        sendRecords(term + 1, firstIndex + 1, 0, firstIndex).join();
        await().atMost(TestGroup.TIMEOUT).until(() -> member.getAdapter().getAppliedIndex() == firstIndex);
        blockLogWorker();
        sendRecords(term + 2, firstIndex + 2, 1, 0);

        synchronized (member.getAdapter()) {
            sendRecords(term + 2, firstIndex + 2, 0, firstIndex + 1);
            await().atMost(TestGroup.TIMEOUT).until(() -> isApplyThreadBlocked() || !member.isRunning());
            evictSegment();
        }

        assertApplyAfterRestart();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reportsApplyFromMissingFileAfterTruncationAsFatal(int appliedRecordCount) throws Exception {
        sendRecords(term + 1, firstIndex, 0, firstIndex - 1).join();
        await().atMost(TestGroup.TIMEOUT).until(() -> member.getAdapter().getAppliedIndex() == firstIndex - 1);
        sendRecords(term + 2, firstIndex + 2, 1, 0).join();
        long commitIndex = firstIndex + appliedRecordCount - 1;
        sendRecords(term + 2, firstIndex + 2, 0, commitIndex).join();
        await().atMost(TestGroup.TIMEOUT).until(() -> member.getAdapter().getAppliedIndex() == commitIndex);
        evictSegment();
        Files.delete(member.getGroup().getDirectory().listSegments().get(firstIndex));

        sendRecords(term + 2, firstIndex + 2, 0, firstIndex + 1);

        await().atMost(TestGroup.TIMEOUT).until(() -> !group.fatalErrors.isEmpty());
        assertThat(group.fatalErrors.remove(0))
                .matches(failure -> ServiceException.hasCode(failure, RaftError.LOG_FAILED));
    }

    private boolean isApplyThreadBlocked() {
        String threadName = member.getDivision().getMemberId() + "-StateMachineUpdater";
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(thread -> thread.getKey().getName().equals(threadName))
                .flatMap(thread -> Arrays.stream(thread.getValue()))
                .anyMatch(frame -> frame.getMethodName().equals("applyTransaction"));
    }

    private void assertApplyAfterRestart() throws IOException {
        await().atMost(TestGroup.TIMEOUT).until(() -> !member.isRunning());
        List<Long> expectedHashes = new ArrayList<>(node.state().getHashes());
        expectedHashes.add(Bytes.fromUtf8(firstIndex + "" + (firstIndex + 1)).computeHash());
        workerRelease.complete(true);
        await().atMost(TestGroup.TIMEOUT).until(() -> node.log().isCaughtUp() || !group.fatalErrors.isEmpty());
        assertThat(group.fatalErrors).isEmpty();
        member = ((RatisLog) node.log()).getRunningMember();
        ratisLog = member.getDivision().getRaftLog();

        sendRecords(term + 2, firstIndex + 2, 1, firstIndex + 1).join();

        await().atMost(TestGroup.TIMEOUT).until(() -> node.state().getHashes().equals(expectedHashes));
    }

    private void assertRecoverableFailure(Throwable readFailure) throws IOException {
        assertThat(group.fatalErrors).isEmpty();
        assertThat(readFailure).matches(failure -> ServiceException.hasCode(failure, RaftError.LOG_RECOVERING));
        long nextIndex = ratisLog.getNextIndex();
        sendRecords(term + 2, nextIndex, 1, nextIndex).join();
        await().atMost(TestGroup.TIMEOUT).until(() -> member.getAdapter().getAppliedIndex() == nextIndex);
    }

    /** A truncation loads the segment, which wakes Ratis's eviction thread. That thread evicts once three segments are cached. */
    private void evictSegment() throws ReflectiveOperationException {
        findMethod(segment, "evictCache").invoke(segment);
    }

    /** Blocks the worker in the callback of an append. A callback of a completed append runs on this thread instead. */
    private void blockLogWorker() {
        Thread testThread = Thread.currentThread();
        var callbackThread = new CompletableFuture<Thread>();
        ratisLog.appendEntry(createRecord(term + 1, ratisLog.getNextIndex())).thenRun(() -> {
            callbackThread.complete(Thread.currentThread());
            if (!Thread.currentThread().equals(testThread)) {
                workerRelease.join();
            }
        });
        if (callbackThread.join().equals(testThread)) {
            blockLogWorker();
        }
    }

    private CompletableFuture<?> sendRecords(long leaderTerm, long startIndex, int recordCount, long commitIndex)
            throws IOException {
        Member self = member.getHost().self();
        Member leader = group.getMembers(0, 1).stream()
                .filter(other -> !other.equals(self))
                .findFirst()
                .orElseThrow();
        RaftGroupMemberId memberId = member.getDivision().getMemberId();
        AppendEntriesRequestProto.Builder body = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                        RaftGroupMemberId.valueOf(RatisPeers.toPeerId(leader.id()), memberId.getGroupId()),
                        memberId.getPeerId()))
                .setLeaderTerm(leaderTerm)
                .setLeaderCommit(commitIndex)
                .setPreviousLog(ratisLog.getTermIndex(startIndex - 1).toProto());
        for (int offset = 0; offset < recordCount; offset++) {
            body.addEntries(createRecord(leaderTerm, startIndex + offset));
        }
        var header = new RaftProtocol.Header(
                member.getGroup().getGroupId(), member.createHeader(leader).historyId(), leader, self.id());
        return member.getInboundHandler()
                .handleAppend(new RaftProtocol.AppendRequest(header, recordCount > 0, false, 0, body.build()));
    }

    /** The first two records of the segment are the fragments of one entry. */
    private LogEntryProto createRecord(long recordTerm, long index) {
        return LogEntryProto.newBuilder()
                .setTerm(recordTerm)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setCallId(Fragments.encodeCallId(index, index == firstIndex + 1 ? 2 : 0))
                        .setLogData(ByteString.copyFromUtf8(Long.toString(index)))
                        .setClientId(ClientId.randomId().toByteString()))
                .build();
    }

    private static Method findMethod(Object target, String name, Class<?>... parameterTypes)
            throws NoSuchMethodException {
        Method method = target.getClass().getDeclaredMethod(name, parameterTypes);
        method.setAccessible(true);
        return method;
    }
}
