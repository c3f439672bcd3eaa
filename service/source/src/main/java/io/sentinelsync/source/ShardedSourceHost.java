package io.sentinelsync.source;

import java.nio.file.Path;

/** What the adapter needs from its process to replicate a sharded MongoDB. No method blocks. */
public interface ShardedSourceHost {
    /** For a process that is no node of a cluster, such as {@code doctor}. */
    ShardedSourceHost STANDALONE = new ShardedSourceHost() {
        @Override
        public boolean isFeatureLevelEnabled() {
            return true;
        }

        @Override
        public Path getBufferDirectory() {
            return Path.of(System.getProperty("java.io.tmpdir"));
        }

        @Override
        public void requestBump() {
            // The caller of the adapter writes its own bumps.
        }
    };

    /** Returns whether feature level 6 is enabled. A node of an earlier release would bump without a round. */
    boolean isFeatureLevelEnabled();

    /** Returns the directory for the temporary files of cursors that wait for the end of a transaction. */
    Path getBufferDirectory();

    /** Requests a further bump, because only a later sentinel event shows a cursor that a transaction has ended. */
    void requestBump();
}
