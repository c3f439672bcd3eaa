package io.sentinelsync.gateway.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.sentinelsync.rpc.Transports;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/**
 * Moves the socket of a new sync stream to the event loop of its rule set's actor. A checkpoint is then built and written by one
 * thread, which saves the wake-up of another and its cache misses. Thread-safe.
 */
public final class LoopAffinity {
    /** A node with more streams leaves new ones on the loops that accepted them, so that all loops share a large fan-out. */
    static final int MAX_STREAM_COUNT = 16_384;

    private final Map<String, EventLoop> loopsByRuleSet = new ConcurrentHashMap<>();
    private final IntSupplier streamCount;

    LoopAffinity(IntSupplier streamCount) {
        this.streamCount = streamCount;
    }

    public void addRuleSet(String ruleSet, EventLoop actorLoop) {
        loopsByRuleSet.put(ruleSet, actorLoop);
    }

    public void removeRuleSet(String ruleSet) {
        loopsByRuleSet.remove(ruleSet);
    }

    /**
     * Runs {@code continuation} on the channel's final event loop, unless the channel closes during the move. Must be called on its
     * current loop, while the channel has no timer and no other callback there: those would still run on that thread.
     */
    void moveChannel(Channel channel, String ruleSet, Runnable continuation) {
        EventLoop target = loopsByRuleSet.get(ruleSet);
        if (target == null || target.inEventLoop() || streamCount.getAsInt() >= MAX_STREAM_COUNT) {
            continuation.run();
            return;
        }
        Transports.moveChannel(channel, target, continuation);
    }
}
