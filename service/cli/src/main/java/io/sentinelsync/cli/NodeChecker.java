package io.sentinelsync.cli;

import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import io.sentinelsync.control.status.CertificateExpiry;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.Urls;
import io.sentinelsync.gateway.GatewaySettings;
import io.sentinelsync.gateway.auth.KeyChecks;
import io.sentinelsync.rpc.TlsFiles;
import io.sentinelsync.server.config.NodeConfig;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Finding.Severity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checks of {@code doctor} that need no source: the machine, the ports, the certificates and the JWKS URLs. */
final class NodeChecker {
    private static final long MIN_FILE_LIMIT = 65_536;
    private static final double MIN_FREE_DISK_FRACTION = 0.2;
    private static final Duration MIN_CERTIFICATE_VALIDITY = Duration.ofDays(30);

    private final NodeConfig config;
    private final Path existingDirectory;
    private final FileStore disk;
    private final List<Finding> findings = new ArrayList<>();

    NodeChecker(NodeConfig config) throws IOException {
        this.config = config;
        existingDirectory = Stream.iterate(config.cluster().dataDirectory(), Path::getParent)
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
        disk = Files.getFileStore(existingDirectory);
    }

    List<Finding> checkNode() throws IOException {
        checkDisk();
        checkOperatingSystem();
        checkEndpoint("cluster", config.rpc().listen(), config.rpc().tls());
        checkEndpoint("admin", config.admin().listen(), config.admin().tls());
        GatewaySettings gateway = config.gateway();
        if (gateway != null) {
            checkEndpoint("gateway", gateway.listen(), gateway.tls());
            for (URI url : gateway.tokens().jwksUrls()) {
                runCheck(
                        "jwks",
                        () -> "The JWKS of host=%s has %d usable keys."
                                .formatted(
                                        Urls.getHost(url),
                                        KeyChecks.fetchKeyCount(
                                                url, gateway.tokens().allowsPlainTextJwks())),
                        "Correct gateway.jwks_urls, or let this machine reach the host. For a private authority, add -Djavax.net.ssl.trustStore=FILE to JAVA_OPTS.");
            }
        }
        config.createProfile().certificates().forEach(this::checkExpiry);
        return List.copyOf(findings);
    }

    /** Returns the size that an empty spool could reach now. */
    long computeSpoolBytes() throws IOException {
        long totalBytes = disk.getTotalSpace();
        long spaceBytes = DiskBudget.computeSpoolSpaceBytes(totalBytes, disk.getUsableSpace(), 0);
        return config.ingest().computeMaxBytes(totalBytes, spaceBytes);
    }

    private void checkDisk() throws IOException {
        addFinding(
                "data-directory",
                Files.isDirectory(existingDirectory) && Files.isWritable(existingDirectory),
                Severity.ERROR,
                "Write access to the directory " + existingDirectory + ".",
                "Make node.data_directory a directory that the node's user owns.");
        addFinding(
                "disk",
                (double) disk.getUsableSpace() >= MIN_FREE_DISK_FRACTION * (double) disk.getTotalSpace(),
                Severity.WARNING,
                "%d of %d GB are free."
                        .formatted(disk.getUsableSpace() / 1_000_000_000, disk.getTotalSpace() / 1_000_000_000),
                "Keep a fifth of the disk free: enlarge it or add nodes.");
    }

    private void checkOperatingSystem() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        addFinding(
                "file-limit",
                system.getMaxFileDescriptorCount() >= MIN_FILE_LIMIT,
                Severity.WARNING,
                "The limit is %d file descriptors; a client uses one or two."
                        .formatted(system.getMaxFileDescriptorCount()),
                "Raise it with LimitNOFILE or `ulimit -n`, or run more gateway nodes.");
        long processBytes = MemoryBudget.computeProcessBytes(
                MemoryBudget.getHeapBytes(),
                config.cacheBytes(),
                config.gateway() == null ? 0 : config.gateway().limits().maxBufferedBytes());
        addFinding(
                "memory",
                processBytes <= system.getTotalMemorySize(),
                Severity.WARNING,
                "With a heap of %d MiB, the node can use %d of %d MiB."
                        .formatted(
                                MemoryBudget.getHeapBytes() >> 20,
                                processBytes >> 20,
                                system.getTotalMemorySize() >> 20),
                "Lower -Xmx in JAVA_OPTS, or node.cache_bytes.");
    }

    private void checkEndpoint(String section, Address listen, @Nullable TlsFiles tls) {
        try (var socket = new ServerSocket()) {
            socket.bind(listen.toSocketAddress());
        } catch (IOException e) {
            // If only the port is unavailable, the node itself may hold it.
            boolean isLocal = canBind(new InetSocketAddress(listen.host(), 0));
            addFinding(
                    section + ".listen",
                    false,
                    isLocal ? Severity.WARNING : Severity.ERROR,
                    "Cannot listen on %s: %s.".formatted(listen, e.getMessage()),
                    isLocal ? "Unless the node is running, choose a free port." : "Name an address of this machine.");
        }
        if (tls != null) {
            runCheck(
                    section + ".tls",
                    () -> {
                        tls.checkHandshake(config.rpc().advertise());
                        return "A handshake with these files succeeds.";
                    },
                    tls.authority() == null
                            ? "Use the key that belongs to the certificate."
                            : "Use a valid certificate that the authority signed for the host of cluster.advertise, and its key.");
        }
    }

    private static boolean canBind(InetSocketAddress address) {
        try (var socket = new ServerSocket()) {
            socket.bind(address);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private void checkExpiry(CertificateExpiry certificate) {
        addFinding(
                certificate.key(),
                certificate.expiresAt().isAfter(Instant.now().plus(MIN_CERTIFICATE_VALIDITY)),
                certificate.expiresAt().isAfter(Instant.now()) ? Severity.WARNING : Severity.ERROR,
                "It expires at " + certificate.expiresAt() + ".",
                "Replace it as docs/installation.md describes under Rotation.");
    }

    /** {@code check} returns the message of a success, and throws a {@link ServiceException} for an error. */
    private void runCheck(String name, Supplier<String> check, String remedy) {
        try {
            addFinding(name, true, Severity.ERROR, check.get(), remedy);
        } catch (ServiceException e) {
            addFinding(name, false, Severity.ERROR, requireNonNull(e.getMessage()), remedy);
        }
    }

    private void addFinding(
            String check, boolean isSatisfied, Severity failureSeverity, String message, String remedy) {
        findings.add(
                new Finding(check, isSatisfied ? Severity.OK : failureSeverity, message, isSatisfied ? "" : remedy));
    }
}
