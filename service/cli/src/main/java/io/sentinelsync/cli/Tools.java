package io.sentinelsync.cli;

import io.sentinelsync.core.NodeId;
import java.nio.file.Path;
import java.util.Optional;
import java.util.ServiceLoader;
import picocli.CommandLine;

/** The commands for local clusters and benchmarks. The tools archive implements it; the service's archive lacks them. */
public interface Tools {
    static Optional<Tools> findInstalled() {
        return ServiceLoader.load(Tools.class).findFirst();
    }

    void addCommands(CommandLine root);

    /** Starts one more node in the local cluster in {@code directory}, and returns when it has joined. */
    NodeId addLocalNode(Path directory);
}
