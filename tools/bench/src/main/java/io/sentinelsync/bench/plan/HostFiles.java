package io.sentinelsync.bench.plan;

import com.google.common.io.Resources;
import io.sentinelsync.bench.workload.Host;
import io.sentinelsync.core.Address;
import io.sentinelsync.localcluster.ClusterFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** The directory of one host: its configuration files, and the script that starts its processes. */
final class HostFiles {
    /** Arguments of a process that host.sh expands. */
    static final String LAUNCHER = "\"$LAUNCHER\"";

    static final String SERVICE_LAUNCHER = "\"$SERVICE_LAUNCHER\"";
    static final String MONGOD = "\"$MONGOD\"";
    static final String HAPROXY = "\"$HAPROXY\"";

    final Host host;
    final Path directory;
    private final IntSupplier ports;
    private final Map<String, List<String>> commandsByProcess = new LinkedHashMap<>();

    /** With {@code basePort} 0, the host gets ports that are free on this machine. */
    HostFiles(Host host, Path planDirectory, int basePort) {
        this.host = host;
        this.directory = planDirectory.resolve(host.address());
        this.ports = ClusterFiles.createPortSupplier(basePort);
    }

    Address allocateAddress() {
        return new Address(host.address(), ports.getAsInt());
    }

    /** Returns the shell word for a file of this directory, wherever the directory is copied to. */
    static String formatPath(String fileName) {
        return "\"$PLAN_DIRECTORY\"/" + fileName;
    }

    /** Adds a process that runs {@code command}, a list of shell words, with {@code config} as its --config. */
    void addProcess(String name, Object config, String... command) {
        ClusterFiles.writePrivateJson(directory.resolve(name + ".yaml"), config);
        addProcess(
                name,
                Stream.concat(Stream.of(command), Stream.of("--config", formatPath(name + ".yaml")))
                        .toList());
    }

    void addProcess(String name, List<String> command) {
        commandsByProcess.put(name, command);
    }

    List<String> listProcessNames() {
        return List.copyOf(commandsByProcess.keySet());
    }

    /** Writes host.sh, and the file with this host's commands and the shell arrays {@code options} that it reads. */
    void writeScripts(Map<String, List<String>> options) throws IOException {
        var text = new StringBuilder(
                "# Written by `sentinel-sync bench plan` for %s. host.sh reads it.\n".formatted(host.address()));
        options.forEach((name, words) -> text.append("%s=(%s)\n".formatted(name, String.join(" ", words))));
        text.append("process_names=(%s)\n\n".formatted(String.join(" ", listProcessNames())));
        text.append("exec_process() {\n  case $1 in\n");
        commandsByProcess.forEach(
                (name, command) -> text.append("    %s) exec %s ;;\n".formatted(name, String.join(" ", command))));
        text.append("  esac\n}\n");
        Files.writeString(Files.createDirectories(directory).resolve("commands.sh"), text);
        Path script = Files.write(
                directory.resolve("host.sh"), Resources.toByteArray(Resources.getResource(HostFiles.class, "host.sh")));
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
}
