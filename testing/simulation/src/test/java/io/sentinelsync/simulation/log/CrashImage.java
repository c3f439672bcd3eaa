package io.sentinelsync.simulation.log;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A copy of the data directory of a running node. It lacks what the node had only in memory, such as the unflushed writes
 * of its stores, and its methods damage the ends of files as a power loss does.
 */
final class CrashImage {
    /** Covers the checksum and the fields that follow an entry's bytes in its last record. */
    private static final int MAX_RECORD_TRAILER_BYTES = 64;

    private final Path source;
    private final Path copy;

    /** Repeats the copy until no file has changed during it, so the node must be cut off from the others. */
    CrashImage(Path source) throws IOException {
        this.source = source;
        copy = source.resolveSibling(source.getFileName() + "-image");
        while (!tryCopyFiles()) {
            Directories.deleteIfExists(copy);
        }
    }

    /** Cuts the last segment of every log at a random offset. That can remove synced entries, as an old disk does. */
    void tearLogsAnywhere(Random random) throws IOException {
        for (Path segment : listFiles("log_inprogress_")) {
            tearFile(segment, 0, random);
        }
    }

    /** Cuts the last segment of the stream's log at a random offset after {@code entry}, if it holds that entry. */
    void tearLogAfter(Bytes entry, Random random) throws IOException {
        for (Path segment : listFiles("log_inprogress_")) {
            int offset = findEnd(segment, entry);
            if (offset >= 0) {
                tearFile(segment, offset + MAX_RECORD_TRAILER_BYTES, random);
            }
        }
    }

    /** Removes {@code entry} and all later ones from the last segment of the stream's log, if it holds that entry. */
    void cutLogInside(Bytes entry) throws IOException {
        for (Path segment : listFiles("log_inprogress_")) {
            int offset = findEnd(segment, entry);
            if (offset >= 0) {
                Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), offset - 1));
            }
        }
    }

    /** Leaves each RocksDB store as an interrupted flush does: with part of a table file and of its manifest record. */
    void tearStores(Random random) throws IOException {
        for (Path manifest : listFiles("MANIFEST-")) {
            byte[] fragment = new byte[7 + random.nextInt(100)];
            random.nextBytes(fragment);
            Files.write(manifest.resolveSibling("099999.sst"), fragment);
            // The record's header has a checksum, a length that exceeds what follows, and the type of a whole record.
            ByteBuffer.wrap(fragment)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putShort(4, (short) 200)
                    .put(6, (byte) 1);
            Files.write(manifest, fragment, StandardOpenOption.APPEND);
        }
    }

    /** Replaces the data directory, once its node has stopped. */
    void replaceSource() throws IOException {
        Directories.deleteIfExists(source);
        Files.move(copy, source);
    }

    /** Searches for the end of {@code entry} only, because a large one is split into several records. */
    private static int findEnd(Path segment, Bytes entry) throws IOException {
        byte[] suffix = entry.slice(entry.length() - 32, 32).toArray();
        int offset = com.google.common.primitives.Bytes.indexOf(Files.readAllBytes(segment), suffix);
        return offset < 0 ? -1 : offset + suffix.length;
    }

    /** The file either ends at the cut, or keeps its length and has a hole of zeros there, with later pages intact. */
    private static void tearFile(Path file, int minOffset, Random random) throws IOException {
        byte[] content = Files.readAllBytes(file);
        int dataEnd = content.length;
        while (dataEnd > 0 && content[dataEnd - 1] == 0) {
            dataEnd--;
        }
        if (minOffset < dataEnd) {
            int offset = random.nextInt(minOffset, dataEnd);
            Arrays.fill(content, offset, Math.min(dataEnd, offset + 4096), (byte) 0);
            Files.write(file, random.nextBoolean() ? content : Arrays.copyOf(content, offset));
        }
    }

    private List<Path> listFiles(String namePrefix) throws IOException {
        try (Stream<Path> files = Files.walk(copy)) {
            return files.filter(file -> file.getFileName().toString().startsWith(namePrefix))
                    .sorted()
                    .toList();
        }
    }

    private boolean tryCopyFiles() throws IOException {
        try {
            Map<Path, List<Object>> versions = readVersions();
            for (Path path : versions.keySet()) {
                Files.copy(path, copy.resolve(source.relativize(path)));
            }
            return versions.equals(readVersions());
        } catch (NoSuchFileException deleted) {
            return false;
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof NoSuchFileException) {
                return false;
            }
            throw e;
        }
    }

    private Map<Path, List<Object>> readVersions() throws IOException {
        Map<Path, List<Object>> versions = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                versions.put(path, List.of(Files.size(path), Files.getLastModifiedTime(path)));
            }
        }
        return versions;
    }
}
