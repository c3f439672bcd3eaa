package io.sentinelsync.bench.check;

import java.util.function.Consumer;

/** Sequential access to the source's true commit order. */
public interface CommitLog extends AutoCloseable {
    /**
     * Passes the commits that earlier calls have not passed to {@code consumer}. On a normal return they include every
     * write that the source acknowledged or delivered before the call. Throws while the source is unavailable.
     */
    void readNewCommits(Consumer<Commit> consumer);

    @Override
    void close();
}
