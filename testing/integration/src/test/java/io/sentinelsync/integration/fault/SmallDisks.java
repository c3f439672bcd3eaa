package io.sentinelsync.integration.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Small file systems in a private mount namespace, which needs no privileges and disappears with this JVM. Processes that
 * start with {@link #getCommandPrefix} see them.
 */
final class SmallDisks implements AutoCloseable {
    private static final int BLOCK_BYTES = 64 << 10;

    /** The shell holds the namespace until its input is closed. */
    private static final String SCRIPT = """
            for directory in "$@"; do mount -t tmpfs -o size="$0" tmpfs "$directory" || exit; done
            echo mounted
            read -r unused
            """;

    private final Path rootDirectory;
    private final Process holder;

    SmallDisks(Path rootDirectory, int diskCount, long diskBytes) throws IOException {
        this.rootDirectory = rootDirectory;
        var builder = new ProcessBuilder(
                "unshare", "--map-root-user", "--mount", "sh", "-c", SCRIPT, Long.toString(diskBytes));
        for (int index = 0; index < diskCount; index++) {
            builder.command().add(Files.createDirectories(getMountPoint(index)).toString());
        }
        holder = builder.redirectErrorStream(true).start();
        assertThat(holder.inputReader(UTF_8).readLine()).isEqualTo("mounted");
    }

    Path getMountPoint(int index) {
        return rootDirectory.resolve("disk-" + index);
    }

    List<String> getCommandPrefix() {
        return List.of("nsenter", "--target=" + holder.pid(), "--user", "--mount", "--preserve-credentials");
    }

    long getFreeBytes(int index) {
        return getFillerFile(index).getParent().toFile().getUsableSpace();
    }

    /** Grows a file, as another program would, until at most {@code freeBytes} are free. */
    void fillDisk(int index, long freeBytes) {
        var block = new byte[BLOCK_BYTES];
        try (OutputStream output =
                Files.newOutputStream(getFillerFile(index), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (long excessBytes; (excessBytes = getFreeBytes(index) - freeBytes) > 0; ) {
                output.write(block, 0, (int) Math.min(BLOCK_BYTES, excessBytes));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void deleteFiller(int index) throws IOException {
        Files.deleteIfExists(getFillerFile(index));
    }

    @Override
    public void close() {
        holder.destroy();
    }

    private Path getFillerFile(int index) {
        return Path.of("/proc/%d/root%s/filler".formatted(holder.pid(), getMountPoint(index)));
    }
}
