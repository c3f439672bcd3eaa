package io.sentinelsync.cli;

import com.sun.management.UnixOperatingSystemMXBean;
import io.sentinelsync.bench.cluster.LocalCluster;
import io.sentinelsync.cluster.rpc.TlsFiles;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.server.config.NodeConfig;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Finding.Severity;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.mongo.MongoSource;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "doctor",
        description = "Checks a node's configuration, its machine and the source, and gives remedies.")
final class DoctorCommand implements Callable<Integer> {
    private static final long MIN_FILE_LIMIT = 65_536;
    private static final double MIN_FREE_DISK_FRACTION = 0.2;
    private static final Duration MIN_CERTIFICATE_VALIDITY = Duration.ofDays(30);

    @CommandLine.ArgGroup(multiplicity = "1")
    private Target target;

    @Option(
            names = "--rules",
            paramLabel = "FILE",
            description = "Checks only the collections that these rules read, instead of all.")
    private @Nullable Path rulesFile;

    private final List<Finding> findings = new ArrayList<>();

    static final class Target {
        @Option(names = "--config", paramLabel = "FILE", description = "The node's configuration.")
        Path configFile;

        @Option(
                names = "--directory",
                paramLabel = "DIR",
                description = "A local cluster, whose first node is checked.")
        @Nullable
        Path directory;
    }

    @Override
    public Integer call() throws IOException, CertificateException {
        Path configFile = target.directory == null
                ? target.configFile
                : LocalCluster.open(target.directory).getConfigFile(new NodeId("node-1"));
        NodeConfig config = NodeConfig.readFile(configFile, System.getenv());
        addFinding("config", true, Severity.ERROR, configFile + " is valid.", "");
        checkDisk(config.cluster().dataDirectory());
        checkOperatingSystem(config);
        checkTls("cluster.tls", config.rpc().tls());
        checkTls("admin.tls", config.admin().tls());
        checkTls(
                "gateway.tls",
                config.gateway() == null ? null : config.gateway().tls());
        try (Source source = MongoSource.connect(config.source())) {
            findings.addAll(source.checkSource(readCollections(config.source().database())));
        }
        var table = new TextTable("RESULT", "CHECK", "DETAIL");
        for (Finding finding : findings) {
            table.addRow(finding.severity().name(), finding.check(), finding.message());
            if (finding.severity() != Severity.OK) {
                table.addRow("", "", "Remedy: " + finding.remedy());
            }
        }
        System.out.print(table);
        return findings.stream().anyMatch(finding -> finding.severity() == Severity.ERROR) ? 1 : 0;
    }

    private CollectionFilter readCollections(String database) throws IOException {
        if (rulesFile == null) {
            return CollectionFilter.of(List.of(), List.of(""));
        }
        SyncRules rules = InputFiles.compileRules(rulesFile, database);
        return CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes());
    }

    private void checkDisk(Path dataDirectory) throws IOException {
        Path existing = Stream.iterate(dataDirectory, Path::getParent)
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
        addFinding(
                "data-directory",
                Files.isWritable(existing),
                Severity.ERROR,
                "Write access to " + existing + ".",
                "Give the node's user ownership of node.data_directory.");
        FileStore disk = Files.getFileStore(existing);
        addFinding(
                "disk",
                (double) disk.getUsableSpace() >= MIN_FREE_DISK_FRACTION * (double) disk.getTotalSpace(),
                Severity.WARNING,
                "%d of %d GB are free."
                        .formatted(disk.getUsableSpace() / 1_000_000_000, disk.getTotalSpace() / 1_000_000_000),
                "Keep a fifth of the disk free: enlarge it or add nodes.");
    }

    private void checkOperatingSystem(NodeConfig config) {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        addFinding(
                "file-limit",
                system.getMaxFileDescriptorCount() >= MIN_FILE_LIMIT,
                Severity.WARNING,
                "The limit is %d file descriptors; a tablet uses one or two."
                        .formatted(system.getMaxFileDescriptorCount()),
                "Raise it with LimitNOFILE or `ulimit -n`, or run more gateway nodes.");
        long configuredBytes = Runtime.getRuntime().maxMemory() + config.cacheBytes();
        addFinding(
                "memory",
                configuredBytes < system.getTotalMemorySize() * 4 / 5,
                Severity.WARNING,
                "Heap and cache can use %d of %d MB."
                        .formatted(configuredBytes / 1_000_000, system.getTotalMemorySize() / 1_000_000),
                "Lower -Xmx in JAVA_OPTS, or node.cache_bytes.");
    }

    private void checkTls(String name, @Nullable TlsFiles tls) throws IOException, CertificateException {
        if (tls == null) {
            return;
        }
        tls.createServerContext();
        try (InputStream input = Files.newInputStream(tls.certificate())) {
            Instant expiry = ((X509Certificate)
                            CertificateFactory.getInstance("X.509").generateCertificate(input))
                    .getNotAfter()
                    .toInstant();
            addFinding(
                    name,
                    expiry.isAfter(Instant.now().plus(MIN_CERTIFICATE_VALIDITY)),
                    expiry.isAfter(Instant.now()) ? Severity.WARNING : Severity.ERROR,
                    "The certificate expires at " + expiry + ".",
                    "Issue a new one and restart the node.");
        }
    }

    private void addFinding(
            String check, boolean isSatisfied, Severity failureSeverity, String message, String remedy) {
        findings.add(
                new Finding(check, isSatisfied ? Severity.OK : failureSeverity, message, isSatisfied ? "" : remedy));
    }
}
