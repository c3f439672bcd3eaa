package io.sentinelsync.source.mongo;

import com.google.common.reflect.Reflection;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoDriverInformation;
import com.mongodb.ServerAddress;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.internal.Clusters;
import com.mongodb.client.internal.MongoClientImpl;
import com.mongodb.connection.AsyncCompletionHandler;
import com.mongodb.connection.SocketSettings;
import com.mongodb.connection.SslSettings;
import com.mongodb.internal.connection.OperationContext;
import com.mongodb.internal.connection.ServerAddressHelper;
import com.mongodb.internal.connection.Stream;
import com.mongodb.internal.connection.StreamFactory;
import com.mongodb.internal.connection.StreamFactoryFactory;
import com.mongodb.internal.connection.StreamFactoryHelper;
import com.mongodb.internal.thread.AsyncClientExecutor;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.bson.ByteBuf;

/**
 * What {@link GetMorePipeline} needs and the driver's API lacks. No other class uses the driver's internal packages.
 * {@code PipelinedCursorTest} fails if a new driver changes the behavior on which these methods rely.
 */
final class DriverInternals {
    /** The driver reads this header of a message first, and then its whole body with one call. */
    private static final int MESSAGE_HEADER_BYTES = 16;

    private DriverInternals() {}

    /**
     * Like {@code MongoClients.create}. When the header of a reply has arrived, the thread that has sent the command passes the size of the
     * body to {@code replyListener}, and then receives the body.
     */
    static MongoClient createClient(MongoClientSettings settings, IntConsumer replyListener) {
        var streams = new ObservedStreams(
                StreamFactoryHelper.getSyncStreamFactoryFactory(
                        settings.getTransportSettings(), ServerAddressHelper.getInetAddressResolver(settings)),
                replyListener);
        MongoDriverInformation driver =
                MongoDriverInformation.builder().driverName("sync").build();
        return new MongoClientImpl(
                Clusters.createCluster(settings, driver, streams, AsyncClientExecutor.NO_OP),
                driver,
                settings,
                streams,
                AsyncClientExecutor.NO_OP);
    }

    /**
     * Returns {@code session} with the logical session ID of {@code owner}. A getMore must carry the ID under which its cursor was opened, and
     * the driver's sessions run one command at a time. Closing the result leaves {@code owner} open.
     */
    static ClientSession shareSessionId(ClientSession session, ClientSession owner) {
        return Reflection.newProxy(ClientSession.class, (proxy, method, arguments) -> {
            try {
                return method.invoke(method.getName().equals("getServerSession") ? owner : session, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        });
    }

    private record ObservedStreams(StreamFactoryFactory streams, IntConsumer replyListener)
            implements StreamFactoryFactory {
        @Override
        public StreamFactory create(SocketSettings socketSettings, SslSettings sslSettings) {
            StreamFactory factory = streams.create(socketSettings, sslSettings);
            return address -> new ObservedStream(factory.create(address), replyListener);
        }

        @Override
        public Executor getExecutor() {
            return streams.getExecutor();
        }

        @Override
        public void close() {
            streams.close();
        }
    }

    private record ObservedStream(Stream stream, IntConsumer replyListener) implements Stream {
        @Override
        public ByteBuf read(int byteCount, OperationContext context) throws IOException {
            if (byteCount > MESSAGE_HEADER_BYTES) {
                replyListener.accept(byteCount);
            }
            return stream.read(byteCount, context);
        }

        @Override
        public void open(OperationContext context) throws IOException {
            stream.open(context);
        }

        @Override
        public void write(List<ByteBuf> buffers, OperationContext context) throws IOException {
            stream.write(buffers, context);
        }

        @Override
        public void openAsync(OperationContext context, AsyncCompletionHandler<Void> handler) {
            stream.openAsync(context, handler);
        }

        @Override
        public void writeAsync(List<ByteBuf> buffers, OperationContext context, AsyncCompletionHandler<Void> handler) {
            stream.writeAsync(buffers, context, handler);
        }

        @Override
        public void readAsync(int byteCount, OperationContext context, AsyncCompletionHandler<ByteBuf> handler) {
            stream.readAsync(byteCount, context, handler);
        }

        @Override
        public ByteBuf getBuffer(int size) {
            return stream.getBuffer(size);
        }

        @Override
        public ServerAddress getAddress() {
            return stream.getAddress();
        }

        @Override
        public void close() {
            stream.close();
        }

        @Override
        public boolean isClosed() {
            return stream.isClosed();
        }
    }
}
