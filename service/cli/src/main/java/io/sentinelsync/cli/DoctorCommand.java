package io.sentinelsync.cli;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.cli.options.InputFiles;
import io.sentinelsync.cli.status.TextTable;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.server.SourceOwnerCheck;
import io.sentinelsync.server.config.NodeConfig;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Finding.Severity;
import io.sentinelsync.source.mongo.MongoSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "doctor",
        description = "Checks a node's configuration, its machine and the source, and gives remedies.")
final class DoctorCommand implements Callable<Integer> {
    @CommandLine.ArgGroup(multiplicity = "1")
    private Target target;

    @Option(
            names = "--rules",
            paramLabel = "FILE",
            description = "Checks only the collections that these rules read, instead of all.")
    private @Nullable Path rulesFile;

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
    public Integer call() throws IOException {
        Path configFile = target.directory == null
                ? target.configFile
                : target.directory
                        .resolve(ClusterDescriptor.readFromDirectory(target.directory)
                                .nodes()
                                .get(0)
                                .id()
                                .value())
                        .resolve(ClusterDescriptor.CONFIG_FILE_NAME);
        NodeConfig config = NodeConfig.readFile(configFile, System.getenv());
        List<Finding> findings = new ArrayList<>();
        findings.add(new Finding("config", Severity.OK, configFile + " is valid.", ""));
        var nodeChecker = new NodeChecker(config);
        findings.addAll(nodeChecker.checkNode());
        CollectionFilter collections = readCollections(config.source().database());
        try (MongoSource source = MongoSource.connect(config.source())) {
            findings.addAll(source.checkSource(
                    collections,
                    config.cluster().roles().contains(Role.REPLICATOR)
                            ? OptionalLong.of(nodeChecker.computeSpoolBytes())
                            : OptionalLong.empty()));
            // Without this finding, a read of the sentinel would repeat an error that is already listed.
            if (findings.stream()
                    .anyMatch(finding -> finding.check().equals("permissions") && finding.severity() == Severity.OK)) {
                findings.add(SourceOwnerCheck.checkOwner(source, config.cluster()));
            }
        } catch (RuntimeException e) {
            findings.add(Finding.fromFailure("source", e));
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
}
