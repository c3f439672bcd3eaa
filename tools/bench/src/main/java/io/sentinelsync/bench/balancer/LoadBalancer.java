package io.sentinelsync.bench.balancer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An HAProxy master and its workers on a loopback port, with deploy/haproxy.cfg and deploy/haproxy-failover.lua. */
public final class LoadBalancer implements AutoCloseable {
    /** The response header that names the node. */
    public static final String NODE_HEADER = "x-sync-node";

    /** Each needs two of a process's 20,000 file descriptors. The rest is for checkpoint requests. */
    public static final int MAX_STREAM_COUNT = 7500;

    private static final Logger LOG = LoggerFactory.getLogger(LoadBalancer.class);

    /** Ends HAProxy when its standard input closes, which also happens if this JVM is killed. The shell that waits for
     * that is no child of the master, which would not exit before it. */
    private static final String LAUNCH_SCRIPT =
            "exec 3<&0; ( (read -r _ <&3; kill $$) >/dev/null 2>&1 & ); exec \"${HAPROXY:-haproxy}\" -W -db -f \"$1\"";

    private final int port = FreePorts.allocatePort();
    private final @Nullable TlsFiles tls;
    private final Path directory;
    private final Process process;

    /** Starts a load balancer with one thread, for clients and gateways without TLS. */
    public LoadBalancer(List<ServiceNode> nodes) {
        this(nodes, null);
    }

    /**
     * Returns once the port accepts connections. The program is {@code $HAPROXY}, or else haproxy on PATH.
     *
     * @param tls the certificate for clients and the authority of the nodes
     */
    public LoadBalancer(List<ServiceNode> nodes, @Nullable TlsFiles tls) {
        this.tls = tls;
        try {
            directory = Files.createTempDirectory("haproxy");
            // A worker that runs as another user must reach the sockets in this directory.
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
            Files.writeString(directory.resolve(LoadBalancerConfig.SCRIPT_NAME), LoadBalancerConfig.readScript());
            if (tls != null) {
                Files.copy(requireNonNull(tls.authority()), directory.resolve("sentinel-sync-ca.crt"));
                Files.writeString(
                        Files.move(Files.createTempFile(directory, "sync", ".pem"), directory.resolve("sync.pem")),
                        Files.readString(tls.certificate()) + Files.readString(tls.key()));
            }
            Path configFile = Files.writeString(directory.resolve(LoadBalancerConfig.CONFIG_NAME), createConfig(nodes));
            process = new ProcessBuilder("sh", "-c", LAUNCH_SCRIPT, "sh", configFile.toString())
                    .redirectErrorStream(true)
                    .start();
            waitUntilListening();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        DaemonThreads.createFactory("haproxy-log")
                .newThread(() -> process.inputReader(UTF_8).lines().forEach(line -> LOG.info("{}", line)))
                .start();
    }

    public URI getUrl() {
        return URI.create((tls == null ? "http" : "https") + "://127.0.0.1:" + port);
    }

    /** Returns the master process, which starts a new worker on SIGUSR2. */
    public ProcessHandle getProcess() {
        return process.toHandle();
    }

    @Override
    public synchronized void close() {
        process.toHandle().destroy();
        process.onExit().join();
        if (Files.exists(directory)) {
            deleteFiles();
        }
    }

    private void deleteFiles() {
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String createConfig(List<ServiceNode> nodes) throws IOException {
        return new LoadBalancerConfig(getUrl().getAuthority(), directory.toString(), directory.toString(), tls != null)
                .formatConfig(nodes);
    }

    private void waitUntilListening() throws IOException {
        while (process.isAlive()) {
            try {
                new Socket(InetAddress.getLoopbackAddress(), port).close();
                return;
            } catch (IOException e) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
        }
        deleteFiles();
        throw new ServiceException(
                BenchError.BENCH_SETUP_FAILED,
                "HAProxy did not start: %s Remedy: install version 2.6 or later, with Lua, on PATH, or set HAPROXY."
                        .formatted(new String(process.getInputStream().readAllBytes(), UTF_8)));
    }
}
