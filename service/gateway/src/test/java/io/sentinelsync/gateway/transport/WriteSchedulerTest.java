package io.sentinelsync.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.embedded.EmbeddedChannel;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.gateway.sync.SessionOutput.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All connections share one event loop. It and the encoding worker run tasks only on demand. */
class WriteSchedulerTest {
    private static final int CONNECTION_COUNT = 50;
    private static final int LARGE_LINE_COUNT = 3_000;

    private final EmbeddedChannel sharedChannel = new EmbeddedChannel();
    private final Queue<Runnable> workerTasks = new ArrayDeque<>();
    private final List<Integer> writeOrder = new ArrayList<>();
    private final TransportContext context =
            TransportContexts.createContext(new ConnectionRegistry(100_000), workerTasks::add);
    private final List<Connection> connections =
            IntStream.range(0, CONNECTION_COUNT).mapToObj(Connection::new).toList();

    @Test
    void writesOtherLinesWhileConfirmationsRemain() {
        connections.get(0).sendLines(createLines(1), Priority.LIVE);
        connections
                .subList(1, CONNECTION_COUNT)
                .forEach(connection -> connection.sendLines(createLines(1), Priority.CONFIRMATION));
        runAllTasks();

        assertThat(writeOrder).hasSize(CONNECTION_COUNT);
        assertThat(writeOrder.indexOf(0)).isBetween(1, 8);
    }

    @Test
    void writesExpeditedLinesBeforeFanOut() {
        connections.forEach(connection -> connection.sendLines(createLines(1), Priority.LIVE));
        connections.get(40).expediteLines();
        runAllTasks();

        assertThat(writeOrder).startsWith(40).hasSize(CONNECTION_COUNT);
    }

    @Test
    void encodesConfirmationBeforeFanOutThatWaitsForWorker() {
        connections.forEach(connection -> connection.sendLines(createLines(LARGE_LINE_COUNT), Priority.LIVE));
        runLoopTasks();
        connections.get(40).sendLines(createLines(1), Priority.CONFIRMATION);
        runAllTasks();

        assertThat(writeOrder).startsWith(0, 1, 2, 3, 40).hasSize(CONNECTION_COUNT);
        assertThat(context.sendShares().getNodeBudget().getUsedBytes()).isZero();
    }

    private static List<SyncLine> createLines(int count) {
        return Collections.nCopies(count, new SyncLine.Complete(1));
    }

    private void runLoopTasks() {
        do {
            sharedChannel.runPendingTasks();
        } while (context.connections()
                .getWriteScheduler(sharedChannel.eventLoop())
                .hasWork());
    }

    private void runAllTasks() {
        for (runLoopTasks(); !workerTasks.isEmpty(); runLoopTasks()) {
            workerTasks.remove().run();
        }
    }

    private final class Connection extends StreamConnection {
        private final int index;

        Connection(int index) {
            super(sharedChannel, context, new AuthenticatedUser("user" + index, List.of(), Long.MAX_VALUE, "{}"));
            this.index = index;
        }

        @Override
        public String describeTransport() {
            return "test";
        }

        @Override
        void writeResponseStart() {}

        @Override
        EncodedBatch encodeLines(List<SyncLine> lines, boolean isBulk, BinaryWriter buffer) {
            return new EncodedBatch(0, () -> {
                writeOrder.add(index);
                return channel.newSucceededFuture();
            });
        }

        @Override
        void endResponse() {}

        @Override
        ChannelFuture writeFailure(ServiceException failure, boolean isResponseStarted) {
            throw failure;
        }
    }
}
