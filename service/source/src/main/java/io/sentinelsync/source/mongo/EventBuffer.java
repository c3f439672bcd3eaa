package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Queues of raw events that share a limit on their memory. Beyond it they continue in one temporary file, which takes at most
 * half of the disk's free space. Not thread-safe.
 */
final class EventBuffer implements AutoCloseable {
    private record Block(long offset, int length) {}

    private final Path directory;
    private final long maxMemoryBytes;

    /** The queues that may have events in {@link EventQueue#tail}. */
    private final Set<EventQueue> unwrittenQueues = new LinkedHashSet<>();

    private @Nullable FileChannel file;
    private long fileBytes;
    private long blockCount;
    private long memoryBytes;

    EventBuffer(Path directory, long maxMemoryBytes) {
        this.directory = directory;
        this.maxMemoryBytes = maxMemoryBytes;
    }

    EventQueue createQueue() {
        return new EventQueue();
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw createFileError(e);
        } finally {
            file = null;
            fileBytes = 0;
        }
    }

    /** Its events are those of {@code head}, then those of {@code blocks}, then those of {@code tail}. */
    final class EventQueue {
        /** The rest of the block that was read last. */
        private final Queue<Bytes> head = new ArrayDeque<>(0);

        private final Queue<Block> blocks = new ArrayDeque<>(0);
        private Queue<Bytes> tail = new ArrayDeque<>(0);

        void addEvent(Bytes event) {
            if (tail.isEmpty()) {
                unwrittenQueues.add(this);
            }
            tail.add(event);
            memoryBytes += event.length();
        }

        /** Removes the first event, or returns null if there is none. */
        @Nullable
        Bytes pollEvent() {
            if (head.isEmpty() && !blocks.isEmpty()) {
                head.addAll(readBlock(blocks.remove()));
                if (--blockCount == 0) {
                    close();
                }
            }
            if (!head.isEmpty() || tail.isEmpty()) {
                return head.poll();
            }
            Bytes event = tail.remove();
            memoryBytes -= event.length();
            if (tail.isEmpty()) {
                unwrittenQueues.remove(this);
            }
            return event;
        }

        /** Passes the events in their order, and removes none. */
        void visitEvents(Consumer<Bytes> visitor) {
            head.forEach(visitor);
            blocks.forEach(block -> readBlock(block).forEach(visitor));
            tail.forEach(visitor);
        }
    }

    /** Moves the events in memory to the file if they exceed the limit. Call it before adding a further batch. */
    void limitMemory() {
        if (memoryBytes <= maxMemoryBytes) {
            return;
        }
        try {
            if (fileBytes + memoryBytes > Files.getFileStore(directory).getUsableSpace()) {
                throw TransactionAssembler.createOverflowError("half of the free space in " + directory);
            }
            if (file == null) {
                // On Unix, this option removes the file's name at once, so a crash leaves no file behind.
                file = FileChannel.open(
                        directory.resolve("source-events-%s.tmp".formatted(UUID.randomUUID())),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            for (EventQueue queue : unwrittenQueues) {
                writeTail(queue, file);
            }
        } catch (IOException e) {
            throw createFileError(e);
        }
        unwrittenQueues.clear();
        memoryBytes = 0;
    }

    private void writeTail(EventQueue queue, FileChannel channel) throws IOException {
        var writer = new BinaryWriter();
        queue.tail.forEach(writer::writeBytes);
        ByteBuffer content = writer.toBytes().toByteBuffer();
        queue.blocks.add(new Block(fileBytes, content.remaining()));
        queue.tail = new ArrayDeque<>(0);
        blockCount++;
        while (content.hasRemaining()) {
            fileBytes += channel.write(content, fileBytes);
        }
    }

    private List<Bytes> readBlock(Block block) {
        ByteBuffer content = ByteBuffer.allocate(block.length());
        try {
            while (content.hasRemaining()) {
                if (requireNonNull(file).read(content, block.offset() + content.position()) < 0) {
                    throw new EOFException("the file ends within " + block);
                }
            }
        } catch (IOException e) {
            throw createFileError(e);
        }
        var reader = new BinaryReader(Bytes.wrap(content.array()));
        List<Bytes> events = new ArrayList<>();
        while (reader.hasRemaining()) {
            events.add(reader.readBytes());
        }
        return events;
    }

    private SourceException createFileError(IOException cause) {
        return new SourceException(
                SourceError.SOURCE_UNAVAILABLE,
                "The change cursor cannot buffer a transaction's events in directory=%s: %s."
                        .formatted(directory, cause),
                "check that disk's space and permissions.",
                cause);
    }
}
