package io.sentinelsync.simulation;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.ingest.spool.SpoolDisk;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A spool's files, which can fail, lose what was not synced, and be damaged. */
final class ModelDisk implements SpoolDisk {
    private final EventLoop loop;
    private final NavigableMap<Long, byte[]> files = new ConcurrentSkipListMap<>();
    private final Map<Long, Integer> syncedSizes = new ConcurrentHashMap<>();

    boolean failsWrites;
    boolean failsReads;
    boolean ignoresSyncs;

    ModelDisk(EventLoop loop) {
        this.loop = loop;
    }

    /** Cuts each file at a random point after its last sync, or fills it with zeros from there. */
    void losePower() {
        files.replaceAll((segmentId, content) -> {
            int syncedSize = Math.min(content.length, syncedSizes.getOrDefault(segmentId, 0));
            byte[] kept = Arrays.copyOf(content, loop.getRandom().nextInt(syncedSize, content.length + 1));
            return loop.drawChance(0.5) ? kept : Arrays.copyOf(kept, content.length);
        });
    }

    /** Changes one random byte in each file with {@code probability}. */
    void damageFiles(double probability) {
        for (byte[] content : files.values()) {
            if (content.length > 0 && loop.drawChance(probability)) {
                content[loop.getRandom().nextInt(content.length)] ^= 0x10;
            }
        }
    }

    void eraseFiles() {
        files.clear();
    }

    long getTotalBytes() {
        return files.values().stream().mapToLong(content -> content.length).sum();
    }

    @Override
    public List<Long> listSegments() {
        return List.copyOf(files.keySet());
    }

    @Override
    public long getSize(long segmentId) {
        return files.get(segmentId).length;
    }

    @Override
    public Bytes readBytes(long segmentId, long offset, int length) {
        if (failsReads) {
            throw new UncheckedIOException(new IOException("Too many open files"));
        }
        byte[] content = files.get(segmentId);
        if (content == null || offset + length > content.length) {
            throw new UncheckedIOException(new EOFException());
        }
        return Bytes.wrap(Arrays.copyOfRange(content, (int) offset, (int) offset + length));
    }

    @Override
    public void writeEnd(long segmentId, long offset, Bytes data) {
        if (failsWrites) {
            throw new UncheckedIOException(new IOException("No space left on device"));
        }
        byte[] content = Arrays.copyOf(files.getOrDefault(segmentId, new byte[0]), (int) offset + data.length());
        System.arraycopy(data.array(), data.offset(), content, (int) offset, data.length());
        files.put(segmentId, content);
    }

    @Override
    public void syncSegment(long segmentId) {
        if (!ignoresSyncs && files.containsKey(segmentId)) {
            syncedSizes.put(segmentId, files.get(segmentId).length);
        }
    }

    @Override
    public void deleteSegment(long segmentId) {
        files.remove(segmentId);
        syncedSizes.remove(segmentId);
    }
}
