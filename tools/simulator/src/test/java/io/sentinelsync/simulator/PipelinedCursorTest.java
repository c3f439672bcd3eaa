package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.TIMEOUT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.ServerAddress;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.bson.BsonValue;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shared cursor with the real driver, behind a relay that holds back the body of one reply until a later reply has passed it. */
class PipelinedCursorTest {
    private static final int DOCUMENT_COUNT = 400;
    private static final int HEADER_BYTES = 16;
    private static final int OP_MSG = 2013;

    /** The header, the flags and the kind of the first section precede the command. */
    private static final int COMMAND_OFFSET = HEADER_BYTES + 5;

    private static final int LARGE_REPLY_BYTES = 64 << 10;
    private static final int HELD_REPLY_NUMBER = 3;

    private final AtomicInteger largeReplyCount = new AtomicInteger();
    private final CountDownLatch laterReply = new CountDownLatch(1);
    private final Set<BsonValue> cursorSessionIds = ConcurrentHashMap.newKeySet();
    private volatile boolean wasOvertaken;

    @AutoClose("shutdownNow")
    private final ExecutorService threads = Executors.newCachedThreadPool(DaemonThreads.createFactory("relay-%d"));

    @AutoClose
    private EmbeddedSimulator simulator;

    @AutoClose
    private MongoClient client;

    @AutoClose
    private ServerSocket listener;

    @AutoClose
    private MongoSource source;

    @BeforeEach
    void connectThroughRelay(@TempDir Path directory) throws IOException {
        simulator = EmbeddedSimulator.start(directory, 1, 1, SourceBehavior.createDefault(), BaseData.EMPTY);
        client = MongoClients.create(simulator.getUri());
        listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        threads.execute(this::acceptConnections);
        source = MongoSource.connect(new SourceSettings(
                "mongodb://127.0.0.1:" + listener.getLocalPort(), EmbeddedSimulator.DATABASE, TIMEOUT));
    }

    @Test
    void deliversEventsInOrderWhileRepliesOverlapInOneSession() {
        MongoCollection<Document> orders =
                client.getDatabase(EmbeddedSimulator.DATABASE).getCollection("orders");
        orders.insertOne(new Document());
        List<Integer> expectedIds = IntStream.range(0, DOCUMENT_COUNT).boxed().toList();
        List<Integer> ids = new ArrayList<>();

        try (ChangeCursor cursor = source.openSharedCursor(
                new StreamId(1).getOnlyShard(), 0, CollectionFilter.of(List.of("orders"), List.of()), null)) {
            orders.insertMany(expectedIds.stream()
                    .map(id -> new Document("_id", id).append("payload", "x".repeat(16 << 10)))
                    .toList());
            cursor.setReadAhead(true);
            while (!ids.contains(DOCUMENT_COUNT - 1)) {
                for (ChangeEvent event : cursor.fetchBatch(512 << 10)) {
                    ids.add(RawBson.wrapDocument(((DocumentChange) event).document())
                            .getInt32("_id")
                            .getValue());
                }
            }
        }

        assertThat(wasOvertaken).as("whether a reply passed the held one").isTrue();
        assertThat(ids).isEqualTo(expectedIds);
        assertThat(cursorSessionIds).hasSize(1);
    }

    private void acceptConnections() {
        int port = new ServerAddress(
                        new ConnectionString(simulator.getUri()).getHosts().get(0))
                .getPort();
        try {
            while (true) {
                Socket driver = listener.accept();
                var server = new Socket(InetAddress.getLoopbackAddress(), port);
                threads.execute(() -> copyMessages(driver, server, true));
                threads.execute(() -> copyMessages(server, driver, false));
            }
        } catch (IOException e) {
            // The test has ended.
        }
    }

    private void copyMessages(Socket input, Socket output, boolean carriesCommands) {
        try (input;
                output) {
            var stream = new DataInputStream(input.getInputStream());
            while (true) {
                int length = Integer.reverseBytes(stream.readInt());
                ByteBuffer message = ByteBuffer.allocate(length)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(length);
                stream.readFully(message.array(), Integer.BYTES, length - Integer.BYTES);
                if (carriesCommands && message.getInt(HEADER_BYTES - Integer.BYTES) == OP_MSG) {
                    recordCommand(new RawBsonDocument(Arrays.copyOfRange(
                            message.array(), COMMAND_OFFSET, COMMAND_OFFSET + message.getInt(COMMAND_OFFSET))));
                }
                int replyNumber = length < LARGE_REPLY_BYTES ? 0 : largeReplyCount.incrementAndGet();
                output.getOutputStream().write(message.array(), 0, HEADER_BYTES);
                if (replyNumber == HELD_REPLY_NUMBER) {
                    wasOvertaken = laterReply.await(TIMEOUT.toSeconds() / 2, SECONDS);
                }
                output.getOutputStream().write(message.array(), HEADER_BYTES, length - HEADER_BYTES);
                if (replyNumber > HELD_REPLY_NUMBER) {
                    laterReply.countDown();
                }
            }
        } catch (IOException | InterruptedException e) {
            // One side has closed the connection, or the test has ended.
        }
    }

    private void recordCommand(RawBsonDocument command) {
        if (command.containsKey("getMore") || command.toJson().contains("$changeStream")) {
            cursorSessionIds.add(command.getDocument("lsid"));
        }
    }
}
