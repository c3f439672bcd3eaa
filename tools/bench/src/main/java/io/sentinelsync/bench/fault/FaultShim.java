package io.sentinelsync.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Controls the disk and clock faults of one process that has loaded fault_shim.c. Thread-safe. */
public final class FaultShim {
    private static final int SYNC_DELAY_INDEX = 0;
    private static final int CLOCK_OFFSET_INDEX = 1;
    private static final int TRACKS_WRITES_INDEX = 2;
    private static final int HEADER_LENGTH = 3;
    private static final int SLOT_LENGTH = 4;
    private static final int SLOT_COUNT = 65_536;

    private final Map<String, String> environment;
    private final LongBuffer control;

    FaultShim(Path library, Path controlFile, boolean tracksWrites) throws IOException {
        environment = Map.of("LD_PRELOAD", library.toString(), "FAULT_SHIM_CONTROL", controlFile.toString());
        try (var file = new RandomAccessFile(controlFile.toFile(), "rw")) {
            long byteCount = (long) Long.BYTES * (HEADER_LENGTH + SLOT_COUNT * SLOT_LENGTH);
            control = file.getChannel()
                    .map(FileChannel.MapMode.READ_WRITE, 0, byteCount)
                    .order(ByteOrder.nativeOrder())
                    .asLongBuffer();
        }
        control.put(TRACKS_WRITES_INDEX, tracksWrites ? 1 : 0);
    }

    /** Compiles the library into {@code directory}, which needs Linux, glibc and {@code cc}. */
    static Path compileLibrary(Path directory, String... extraOptions) throws IOException {
        Path source = directory.resolve("fault_shim.c");
        Path library = directory.resolve("fault_shim.so");
        Files.write(source, Resources.toByteArray(Resources.getResource(FaultShim.class, "fault_shim.c")));
        List<String> command = Lists.newArrayList(
                "cc", "-shared", "-fPIC", "-O2", "-o", library.toString(), source.toString(), "-ldl", "-pthread");
        command.addAll(List.of(extraOptions));
        Process compiler = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
        if (compiler.onExit().join().exitValue() != 0) {
            throw new IOException("cc failed: " + output);
        }
        return library;
    }

    public Map<String, String> getEnvironment() {
        return environment;
    }

    synchronized void addSyncDelay(long micros) {
        control.put(SYNC_DELAY_INDEX, control.get(SYNC_DELAY_INDEX) + micros);
    }

    synchronized void addClockOffset(long seconds) {
        control.put(CLOCK_OFFSET_INDEX, control.get(CLOCK_OFFSET_INDEX) + seconds);
    }

    /**
     * Removes what the ended process wrote under {@code directory} after each file's last fsync, and returns the byte
     * count. Bytes written into a preallocated part become zeros. Directory operations are kept.
     */
    synchronized long dropUnsyncedWrites(Path directory) throws IOException {
        long droppedBytes = 0;
        for (Path path : DiskFaults.listFiles(directory)) {
            long inode = (Long) Files.getAttribute(path, "unix:ino");
            int slot = HEADER_LENGTH + SLOT_LENGTH * (int) Long.remainderUnsigned(inode, SLOT_COUNT);
            if (control.get(slot) == inode) {
                try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                    long syncedSize = Math.min(file.length(), control.get(slot + 1));
                    long startOffset = control.get(slot + 2);
                    int overwrittenLength =
                            (int) Math.max(0, Math.min(syncedSize, control.get(slot + 3)) - startOffset);
                    droppedBytes += file.length() - syncedSize + overwrittenLength;
                    file.setLength(syncedSize);
                    file.seek(startOffset);
                    file.write(new byte[overwrittenLength]);
                }
            }
        }
        markWritesDurable();
        return droppedBytes;
    }

    /** Treats all writes of the ended process as durable, as the operating system makes them after a crash. */
    synchronized void markWritesDurable() {
        control.put(HEADER_LENGTH, new long[SLOT_COUNT * SLOT_LENGTH]);
    }
}
