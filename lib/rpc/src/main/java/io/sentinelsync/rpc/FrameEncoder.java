package io.sentinelsync.rpc;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.MemoryBudget;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Turns a node's requests and responses into frames, with no garbage on the heap, and counts them. Thread-safe. */
final class FrameEncoder {
    /** After a frame that shrinks by less than a quarter, this many large frames of its method are sent without trying. */
    static final int SKIPPED_FRAME_COUNT = 15;

    private static final int MIN_COMPRESSED_FRAME_BYTES = 8 << 10;
    private static final int MAX_POOLED_WRITERS = 8;

    /** The idle writers' buffers then take at most a 64th of the heap. */
    private static final long MAX_POOLED_FRAME_BYTES = Math.min(4 << 20, MemoryBudget.getHeapBytes() / 1024);

    /** The requests, or the responses, of one method. */
    private record Traffic(Counter messages, Counter bytes, AtomicInteger framesToSkip) {}

    private final Queue<BinaryWriter> idleWriters = new ArrayBlockingQueue<>(MAX_POOLED_WRITERS);
    private final Map<String, Traffic> requests = new ConcurrentHashMap<>();
    private final Map<String, Traffic> responses = new ConcurrentHashMap<>();
    private final MeterRegistry meters;
    private final boolean usesCompression;

    FrameEncoder(MeterRegistry meters, boolean usesCompression) {
        this.meters = meters;
        this.usesCompression = usesCompression;
    }

    /** The caller must write or release the result. */
    <Q> ByteBuf encodeRequest(long callId, RpcMethod<Q, ?> method, Q request) {
        return encodeFrame(
                FrameHandler.REQUEST,
                callId,
                requests.computeIfAbsent(method.name(), name -> createTraffic(name, "request")),
                writer -> method.requestCodec()
                        .encoder()
                        .accept(request, method.getWireId().writeTo(writer)));
    }

    /** The caller must write or release the result. */
    <R> ByteBuf encodeResponse(long callId, RpcMethod<?, R> method, R response) {
        return encodeFrame(
                FrameHandler.RESPONSE,
                callId,
                responses.computeIfAbsent(method.name(), name -> createTraffic(name, "response")),
                writer -> method.responseCodec().encoder().accept(response, writer));
    }

    private Traffic createTraffic(String methodName, String type) {
        return new Traffic(
                meters.counter("sentinelsync.rpc.sent.messages", "method", methodName, "type", type),
                meters.counter("sentinelsync.rpc.sent.bytes", "method", methodName, "type", type),
                new AtomicInteger());
    }

    private ByteBuf encodeFrame(int type, long callId, Traffic traffic, Consumer<BinaryWriter> bodyWriter) {
        BinaryWriter idleWriter = idleWriters.poll();
        BinaryWriter writer = idleWriter != null ? idleWriter : new BinaryWriter();
        ByteBuf content = FrameHandler.writeFrame(writer, type, callId, bodyWriter);
        ByteBuf frame = ByteBufAllocator.DEFAULT.directBuffer(writer.size()).writeBytes(content);
        if (writer.size() <= MAX_POOLED_FRAME_BYTES) {
            writer.clear();
            idleWriters.offer(writer);
        }
        frame = compressIfUseful(frame, traffic.framesToSkip());
        traffic.messages().increment();
        traffic.bytes().increment(frame.readableBytes());
        return frame;
    }

    /**
     * LZ4 costs about as much CPU for each byte as sending it does, so it is worth using only where it saves much bandwidth.
     * It does not on data that is compressed already, such as a spool's blocks.
     */
    private ByteBuf compressIfUseful(ByteBuf frame, AtomicInteger framesToSkip) {
        int size = frame.readableBytes();
        if (!usesCompression
                || size < MIN_COMPRESSED_FRAME_BYTES
                || size > FrameHandler.MAX_FRAME_BYTES
                || framesToSkip.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            return frame;
        }
        ByteBuf discarded = frame;
        try {
            ByteBuf compressed = FrameCompression.compressFrame(frame);
            if (compressed.readableBytes() <= size - size / 4) {
                return compressed;
            }
            framesToSkip.set(SKIPPED_FRAME_COUNT);
            discarded = compressed;
            return frame;
        } finally {
            discarded.release();
        }
    }
}
