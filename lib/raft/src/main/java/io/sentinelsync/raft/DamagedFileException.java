package io.sentinelsync.raft;

import java.io.IOException;
import java.nio.file.Path;

/** A file was read without an error, and its content is invalid. Any other {@link IOException} proves no damage. */
final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedFileException(Path path, String reason) {
        super("%s is damaged: %s".formatted(path, reason));
    }
}
