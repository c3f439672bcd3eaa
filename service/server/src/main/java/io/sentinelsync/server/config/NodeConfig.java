package io.sentinelsync.server.config;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.status.CertificateExpiry;
import io.sentinelsync.control.status.NodeProfile;
import io.sentinelsync.control.verify.ScrubSchedule;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.Urls;
import io.sentinelsync.core.YamlHints;
import io.sentinelsync.gateway.GatewaySettings;
import io.sentinelsync.gateway.TokenSettings;
import io.sentinelsync.gateway.auth.KeyChecks;
import io.sentinelsync.ingest.IngestSettings;
import io.sentinelsync.raft.Member;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.rpc.TlsFiles;
import io.sentinelsync.sentinel.service.SentinelSettings;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.storage.StorageSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/**
 * The validated configuration of one node.
 *
 * @param failureTimeout the setting of {@link FailureTimeouts}
 * @param cacheBytes the native memory of all RocksDB databases
 * @param gateway null without the gateway role
 */
public record NodeConfig(
        ClusterSettings cluster,
        RpcSettings rpc,
        Duration failureTimeout,
        long cacheBytes,
        SourceSettings source,
        Optional<Duration> sourceRetention,
        Duration scrubInterval,
        SentinelSettings sentinel,
        IngestSettings ingest,
        ReplicatorSettings replicator,
        StorageSettings storage,
        @Nullable GatewaySettings gateway,
        AdminSettings admin,
        LogSettings log) {
    public NodeProfile createProfile() {
        Address listen = admin().listen();
        Address address = listen.toSocketAddress().getAddress().isAnyLocalAddress()
                ? new Address(rpc().advertise().host(), listen.port())
                : listen;
        return new NodeProfile(
                cluster().dataDirectory(),
                (admin().tls() == null ? "http://" : "https://") + address,
                admin().minFreeDiskPercent(),
                Stream.of(
                                CertificateExpiry.readFiles("cluster", rpc().tls()),
                                CertificateExpiry.readFiles("admin", admin().tls()),
                                CertificateExpiry.readFiles(
                                        "gateway",
                                        gateway() == null ? null : gateway().tls()))
                        .flatMap(List::stream)
                        .toList());
    }

    private static final int MIN_TOKEN_LENGTH = 16;
    private static final long MIN_CACHE_BYTES = 1 << 20;
    private static final int DEFAULT_MIN_FREE_DISK_PERCENT = 15;

    /** {@code tokens} has {@code admin.token} and, during a rotation, {@code admin.previous_token}. */
    public record AdminSettings(
            Address listen,
            @Nullable TlsFiles tls,
            List<String> tokens,
            List<String> readOnlyTokens,
            int minFreeDiskPercent) {
        @Override
        public String toString() {
            return "AdminSettings[listen=%s]".formatted(listen);
        }
    }

    public record LogSettings(Level level, boolean json) {}

    /** Reads {@code file} and substitutes {@code ${NAME}} from {@code environment}. */
    public static NodeConfig readFile(Path file, Map<String, String> environment) throws IOException {
        return readRoot(ConfigSection.createRoot(file.toString(), loadYaml(file), environment));
    }

    static NodeConfig readRoot(ConfigSection root) {
        Map<String, ConfigSection> sections = Maps.toMap(
                List.of(
                        "node",
                        "cluster",
                        "source",
                        "sentinel",
                        "ingest",
                        "replicator",
                        "storage",
                        "gateway",
                        "admin",
                        "log"),
                root::getSection);
        root.checkOwnKeys();
        Function<String, ConfigSection> sectionLookup = name -> requireNonNull(sections.get(name));
        NodeConfig config = readSections(sectionLookup);
        root.checkAllKeys();
        checkPortsDiffer(config, sectionLookup);
        return config;
    }

    private static @Nullable Object loadYaml(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return new Load(LoadSettings.builder().build()).loadFromInputStream(input);
        } catch (MarkedYamlEngineException e) {
            // The exception's own message quotes the line, which can hold a secret.
            throw new ServiceException(
                    ServerError.INVALID_CONFIG,
                    "%s:%d: %s"
                            .formatted(
                                    file,
                                    e.getProblemMark()
                                            .map(mark -> mark.getLine() + 1)
                                            .orElse(1),
                                    YamlHints.redactProblem(e.getProblem())
                                            + YamlHints.describeIrregularSpace(
                                                    new String(Files.readAllBytes(file), StandardCharsets.UTF_8))));
        } catch (YamlEngineException e) {
            throw new ServiceException(ServerError.INVALID_CONFIG, "%s: %s".formatted(file, e.getMessage()), e);
        }
    }

    private static NodeConfig readSections(Function<String, ConfigSection> sections) {
        ConfigSection node = sections.apply("node");
        ConfigSection source = sections.apply("source");
        RpcSettings rpc = readRpc(sections.apply("cluster"));
        ClusterSettings cluster = readCluster(node, sections.apply("cluster"), rpc.advertise());
        // source.database (required): The database to replicate.
        String database = source.getValue("database", String.class);
        ConfigSection gatewaySection = sections.apply("gateway");
        boolean isGateway = cluster.roles().contains(Role.GATEWAY);
        GatewaySettings gateway = isGateway || !gatewaySection.isEmpty() ? readGateway(gatewaySection, database) : null;
        // node.cache_bytes (half of the heap's size): Native memory for all RocksDB caches and write buffers. See
        // docs/sizing.md#machines.
        long cacheBytes = node.getOrDefault("cache_bytes", MemoryBudget.ROCKSDB_CACHE.getBytes());
        if (cacheBytes < MIN_CACHE_BYTES) {
            throw node.createError("cache_bytes", "Expected at least 1MiB.");
        }
        Duration failureTimeout = readFailureTimeout(sections.apply("cluster"));
        Path directory = cluster.dataDirectory();
        ConfigSection log = sections.apply("log");
        return new NodeConfig(
                cluster,
                rpc,
                failureTimeout,
                cacheBytes,
                SettingsReader.readSource(source, database),
                // source.retention: How long the source's change log lasts at the peak. It is used only to show when a
                // resume token expires.
                source.findValue("retention", Duration.class),
                // source.scrub_interval: The time over which the scrubber compares all replicated collections with the
                // streams. 0s turns it off. The coordinator's value applies, so give all nodes the same one.
                source.getOrDefault("scrub_interval", ScrubSchedule.DEFAULT_INTERVAL),
                SettingsReader.readSentinel(sections.apply("sentinel"), failureTimeout),
                SettingsReader.readIngest(sections.apply("ingest"), directory.resolve("spool"), database),
                SettingsReader.readReplicator(sections.apply("replicator"), directory.resolve("index"), database),
                SettingsReader.readStorage(sections.apply("storage"), directory.resolve("storage")),
                isGateway ? gateway : null,
                readAdmin(sections.apply("admin")),
                // log.level: The lowest level that is logged to standard error.
                // log.json: Logs one JSON object per line instead of text. Events carry the key `code`.
                new LogSettings(log.getOrDefault("level", Level.INFO), log.getOrDefault("json", false)));
    }

    private static Duration readFailureTimeout(ConfigSection cluster) {
        // cluster.failure_timeout: How long a node can be silent before it is suspected, from `450ms` to `5s`. The
        // other timeouts that detect a failed node are proportional to it. Set it to at least five times the longest
        // round trip between two nodes.
        Duration timeout = cluster.getOrDefault("failure_timeout", FailureTimeouts.DEFAULT_SETTING);
        if (!Range.closed(FailureTimeouts.DEFAULT_SETTING, FailureTimeouts.MAX_SETTING)
                .contains(timeout)) {
            throw cluster.createError("failure_timeout", "Expected a duration from 450ms to 5s.");
        }
        return timeout;
    }

    private static ClusterSettings readCluster(ConfigSection node, ConfigSection cluster, Address address) {
        // node.id (required): The name of the node, which is unique in the cluster.
        NodeId nodeId = readNodeId(node);
        // node.roles (all): A list of any of `replicator`, `storage` and `gateway`.
        List<Role> roles = node.getValues("roles", Role.class);
        // cluster.founders (this node alone): The `id` and advertised `address` of each node that founds the cluster,
        // identical on each of them. A later node joins through any node in this list.
        List<Member> founders = cluster.getSections("founders").stream()
                .map(founder -> new Member(readNodeId(founder), founder.getValue("address", Address.class)))
                .toList();
        return cluster.createSettings(() -> new ClusterSettings(
                nodeId,
                // node.data_directory (required): The node's files, on a local disk.
                node.getValue("data_directory", Path.class),
                // node.zone (`default`): Copies of the data are spread over zones.
                node.findValue("zone", String.class)
                        .filter(zone -> !zone.isEmpty())
                        .orElse(ClusterSettings.DEFAULT_ZONE),
                roles.isEmpty() ? EnumSet.allOf(Role.class) : EnumSet.copyOf(roles),
                founders.isEmpty() ? List.of(new Member(nodeId, address)) : founders,
                // cluster.replacement_timeout: How long a node is unreachable before its Raft members and partitions
                // move to other nodes.
                cluster.getOrDefault("replacement_timeout", ClusterSettings.DEFAULT_REPLACEMENT_TIMEOUT),
                // cluster.settle_time: How long a node must be back before leaders and data move to it.
                cluster.getOrDefault("settle_time", ClusterSettings.DEFAULT_SETTLE_TIME)));
    }

    private static RpcSettings readRpc(ConfigSection cluster) {
        // cluster.listen (required): The `host:port` for traffic between nodes.
        Address listen = cluster.getValue("listen", Address.class);
        InetAddress listenHost = resolveListenHost(cluster, listen);
        // cluster.tls (required beyond loopback): The PEM files `certificate`, `key` and `authority` for mutual TLS.
        // The key is unencrypted PKCS #8, and `authority` can hold several certificates.
        TlsFiles tls = readTls(cluster, true);
        // cluster.advertise (`cluster.listen`): The address that other nodes dial. It is required with `0.0.0.0`.
        Address advertise = listenHost.isAnyLocalAddress()
                ? cluster.getValue("advertise", Address.class)
                : cluster.getOrDefault("advertise", listen);
        if (tls == null && !listenHost.isLoopbackAddress()) {
            throw cluster.createError(
                    "tls",
                    "Mutual TLS is required because listen=%s is not loopback. Remedy: create the files with `sentinel-sync certificates`."
                            .formatted(listen));
        }
        // cluster.thread_count (a quarter of the cores, at least 2): The I/O threads for traffic between nodes.
        int defaultThreadCount = Math.max(2, Runtime.getRuntime().availableProcessors() / 4);
        return new RpcSettings(listen, advertise, tls, cluster.getOrDefault("thread_count", defaultThreadCount));
    }

    private static GatewaySettings readGateway(ConfigSection gateway, String database) {
        // gateway.inline_keys: A list of JWKs that verify tokens, such as `{kty: oct, alg: HS256, k: "${KEY}"}`.
        List<String> inlineKeys = gateway.getJsonValues("inline_keys");
        // gateway.jwks_urls: A list of JWKS URLs. A gateway needs this key or `inline_keys`. See
        // docs/clients.md#authentication.
        List<URI> jwksUrls = gateway.getValues("jwks_urls", URI.class);
        if (inlineKeys.isEmpty() && jwksUrls.isEmpty()) {
            throw gateway.createMissingKeyError("jwks_urls", "inline_keys");
        }
        gateway.checkValues("inline_keys", inlineKeys, KeyChecks::checkInlineKey);
        gateway.checkValues("jwks_urls", jwksUrls, KeyChecks::checkJwksUrl);
        // gateway.allow_plain_text_jwks: Allows `http` JWKS URLs beyond loopback, for a network that encrypts the
        // traffic.
        boolean allowsPlainText = gateway.getOrDefault("allow_plain_text_jwks", false);
        if (!allowsPlainText && jwksUrls.stream().anyMatch(Urls::isPlainTextBeyondLoopback)) {
            throw gateway.createError(
                    "jwks_urls",
                    "A URL beyond loopback has the scheme http, so anyone on its network path could substitute keys and issue tokens. Remedy: use https, or set gateway.allow_plain_text_jwks: true if the network encrypts the traffic.");
        }
        var defaults = GatewaySettings.createDefault(
                // gateway.listen (required for the role): The `host:port` for clients.
                gateway.getValue("listen", Address.class),
                // gateway.tls: The PEM files `certificate` and `key`.
                readTls(gateway, false),
                database,
                // gateway.issuers (any): The accepted values of a token's `iss`. Set it if your provider signs for
                // other tenants too.
                new TokenSettings(inlineKeys, jwksUrls, gateway.getValues("issuers", String.class), allowsPlainText));
        return gateway.createSettings(() -> new GatewaySettings(
                defaults.listen(),
                defaults.tls(),
                database,
                defaults.tokens(),
                // gateway.thread_count (a quarter of the cores, from 2 to 8; 1 below 4 cores): The threads for
                // clients' sockets. The first 16,384 HTTP sync streams move to the thread that serves their rule set,
                // which saves a hand-off for each checkpoint. Further ones stay spread over all threads.
                gateway.getOrDefault("thread_count", defaults.threadCount()),
                // gateway.worker_thread_count (half of the cores, from 1 to 4): The threads that encode
                // downloads.
                gateway.getOrDefault("worker_thread_count", defaults.workerThreadCount()),
                SettingsReader.readGatewayLimits(gateway.getSection("limits"))));
    }

    private static AdminSettings readAdmin(ConfigSection admin) {
        // admin.token (required): A secret of at least 16 characters.
        // admin.previous_token: A further token with full access. See docs/installation.md#rotation.
        List<String> tokens = Stream.concat(
                        Stream.of(readToken(admin, "token")), findToken(admin, "previous_token").stream())
                .toList();
        // admin.read_only_token: Another secret, which allows only `GET` requests: metrics, the status, the dashboard
        // and the inspection of users.
        List<String> readOnlyTokens =
                findToken(admin, "read_only_token").stream().toList();
        if (readOnlyTokens.stream().anyMatch(tokens::contains)) {
            throw admin.createError(
                    "read_only_token", "Expected a value that differs from the tokens with full access.");
        }
        // admin.listen (required): The `host:port` for the admin API, the metrics and the dashboard.
        Address listen = admin.getValue("listen", Address.class);
        // admin.tls (required beyond loopback): The PEM files `certificate` and `key`.
        TlsFiles tls = readTls(admin, false);
        // admin.allow_plain_text: Allows the admin port without TLS beyond loopback, for a network that encrypts the
        // traffic, such as a service mesh.
        boolean allowsPlainText = admin.getOrDefault("allow_plain_text", false);
        if (tls == null && !allowsPlainText && !resolveListenHost(admin, listen).isLoopbackAddress()) {
            throw admin.createError(
                    "tls",
                    "TLS is required because listen=%s is not loopback and requests carry admin.token. Remedy: configure a certificate and key, or set admin.allow_plain_text: true if the network encrypts the traffic."
                            .formatted(listen));
        }
        // admin.min_free_disk_percent: Below this share of free space on the data disk, status reports
        // `DISK_NEARLY_FULL`.
        int minFreeDiskPercent = admin.getOrDefault("min_free_disk_percent", DEFAULT_MIN_FREE_DISK_PERCENT);
        if (minFreeDiskPercent < 0 || minFreeDiskPercent > 100) {
            throw admin.createError("min_free_disk_percent", "Expected a value from 0 to 100.");
        }
        return new AdminSettings(listen, tls, tokens, readOnlyTokens, minFreeDiskPercent);
    }

    /** An empty value counts as absent, so that a file can name an environment variable that is not set. */
    private static Optional<String> findToken(ConfigSection admin, String key) {
        return admin.findValue(key, String.class)
                .filter(token -> !token.isEmpty())
                .map(unused -> readToken(admin, key));
    }

    private static String readToken(ConfigSection admin, String key) {
        String token = admin.getValue(key, String.class);
        if (token.length() < MIN_TOKEN_LENGTH) {
            throw admin.createError(key, "Expected at least %d characters.".formatted(MIN_TOKEN_LENGTH));
        }
        return token;
    }

    /** Refuses two endpoints that cannot both bind their address. */
    private static void checkPortsDiffer(NodeConfig config, Function<String, ConfigSection> sections) {
        Map<String, Address> addresses = new LinkedHashMap<>();
        addresses.put("cluster", config.rpc().listen());
        addresses.put("admin", config.admin().listen());
        if (config.gateway() != null) {
            addresses.put("gateway", config.gateway().listen());
        }
        Map<String, InetSocketAddress> checked = new LinkedHashMap<>();
        addresses.forEach((name, listen) -> {
            InetAddress host = resolveListenHost(sections.apply(name), listen);
            checked.forEach((otherName, other) -> {
                boolean sharesHost = host.equals(other.getAddress())
                        || host.isAnyLocalAddress()
                        || other.getAddress().isAnyLocalAddress();
                if (sharesHost && listen.port() != 0 && listen.port() == other.getPort()) {
                    throw sections.apply(name)
                            .createError(
                                    "listen", "%s.listen has the same port %d.".formatted(otherName, listen.port()));
                }
            });
            checked.put(name, new InetSocketAddress(host, listen.port()));
        });
    }

    private static InetAddress resolveListenHost(ConfigSection section, Address listen) {
        InetAddress host = listen.toSocketAddress().getAddress();
        if (host == null) {
            throw section.createError("listen", "The host %s does not resolve.".formatted(listen.host()));
        }
        return host;
    }

    private static @Nullable TlsFiles readTls(ConfigSection parent, boolean isMutual) {
        ConfigSection tls = parent.getSection("tls");
        return tls.isEmpty()
                ? null
                : new TlsFiles(
                        readFilePath(tls, "certificate"),
                        readFilePath(tls, "key"),
                        isMutual ? readFilePath(tls, "authority") : null);
    }

    private static Path readFilePath(ConfigSection section, String key) {
        Path file = section.getValue(key, Path.class);
        if (!Files.isReadable(file)) {
            throw section.createError(key, "Expected the path of a readable file.");
        }
        return file;
    }

    private static NodeId readNodeId(ConfigSection section) {
        String id = section.getValue("id", String.class);
        if (!id.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
            throw section.createError("id", "Expected 1 to 63 letters, digits, dots, hyphens or underscores.");
        }
        return new NodeId(id);
    }
}
