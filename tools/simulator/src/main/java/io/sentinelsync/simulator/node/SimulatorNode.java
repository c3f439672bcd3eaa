package io.sentinelsync.simulator.node;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.rpc.Transports;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.changestream.EventTail;
import io.sentinelsync.simulator.control.ControlApi;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.primary.PrimaryClient;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.replica.PaddingCodec;
import io.sentinelsync.simulator.replica.Replica;
import io.sentinelsync.simulator.router.Router;
import io.sentinelsync.simulator.wire.WireConnection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One running node: a router, the control port and, on a voter, a replica. */
public final class SimulatorNode implements AutoCloseable {
    private static final int RPC_THREAD_COUNT = 4;
    private static final int WIRE_THREAD_COUNT = 2;
    private static final int MAX_CONCURRENT_READS = 1024;

    /** In the reverse order of starting. */
    private final Deque<Runnable> stopActions = new ArrayDeque<>();

    private SimulatorNode() {}

    /** Returns once the node listens. {@code onFatalError} is called if its disk fails, and must not block. */
    public static SimulatorNode start(SimulatorConfig config, Consumer<Throwable> onFatalError) {
        var node = new SimulatorNode();
        try {
            node.startComponents(config, onFatalError);
            return node;
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
    }

    @Override
    public synchronized void close() {
        while (!stopActions.isEmpty()) {
            stopActions.pop().run();
        }
    }

    private void startComponents(SimulatorConfig config, Consumer<Throwable> onFatalError) {
        SimulatorConfig.Node self = config.findLocalNode();
        Map<String, SeededDocuments> seededByName = SeededDocuments.createAll(config.baseData());
        Rpc rpc = Rpc.start(new RpcSettings(self.rpcAddress(), self.rpcAddress(), null, RPC_THREAD_COUNT));
        stopActions.push(rpc::close);
        if (config.listVoters().contains(self)) {
            // The routers' own limits bound the number of these threads.
            ExecutorService diskReaders =
                    Executors.newCachedThreadPool(new DefaultThreadFactory("simulator-disk", true));
            stopActions.push(diskReaders::shutdown);
            stopActions.push(new Replica(config, seededByName, rpc, diskReaders, onFatalError)::close);
        }
        var primary = new PrimaryClient(config, rpc);
        stopActions.push(primary::close);
        var view = new LogHeadCache(config, primary, rpc.getEventLoops());
        stopActions.push(view::close);
        var readers = new ThreadPoolExecutor(
                0,
                MAX_CONCURRENT_READS,
                1,
                TimeUnit.MINUTES,
                new SynchronousQueue<>(),
                new DefaultThreadFactory("simulator-read", true));
        stopActions.push(readers::shutdown);
        var tail = new EventTail(view, new PaddingCodec(config.baseData()), rpc.getEventLoops());
        var router = new Router(primary, view, tail, seededByName, readers);

        // Drivers have their own event loops, so that their large replies do not delay Raft.
        EventLoopGroup wireLoops = Transports.createEventLoops("simulator-wire", WIRE_THREAD_COUNT);
        stopActions.push(
                () -> wireLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly());
        Transports.bindServer(
                wireLoops, self.wireAddress(), channel -> WireConnection.attachTo(channel, router::executeCommand));
        Transports.bindServer(wireLoops, self.controlAddress(), new ControlApi(config, rpc, primary, view)::attachTo);
    }
}
