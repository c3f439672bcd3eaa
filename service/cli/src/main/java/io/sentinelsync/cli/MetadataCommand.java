package io.sentinelsync.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.AdminMessages;
import io.sentinelsync.admin.AdminMessages.RestoreResult;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "metadata", description = "Backs up what the cluster cannot recompute from the source.")
final class MetadataCommand {
    @Command(name = "export", description = "Writes the rule sets and the sentinel's counter range to FILE.")
    void exportMetadata(@Mixin AdminOptions admin, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        JsonNode export = admin.createClient().exportMetadata();
        Files.writeString(file, export.toPrettyString() + "\n");
        warnIfUnconfirmed(export, file);
    }

    @Command(
            name = "restore",
            description =
                    "Takes over the source from a stopped cluster, and deploys the rule sets of FILE that this cluster lacks, with checkpoints above those of the old cluster.")
    void restoreMetadata(
            @Mixin AdminOptions admin,
            @Parameters(paramLabel = "FILE") Path file,
            @Option(
                            names = "--rules-version",
                            paramLabel = "NAME=VERSION",
                            description =
                                    "The version to restore of a rule set that was exported during a migration. Repeatable.")
                    @Nullable
                    Map<String, Integer> versions)
            throws IOException {
        JsonNode export = Json.MAPPER.readTree(Files.readAllBytes(file));
        warnIfUnconfirmed(export, file);
        AdminClient client = admin.createClient();

        checkArgument(
                versions == null || client.fetchStatus().featureLevel().isAtLeast(FeatureLevel.LEVEL_5),
                "--rules-version needs featureLevel=5, because earlier releases ignore it. Remedy: upgrade every node first.");
        RestoreResult result = client.restoreMetadata(export, requireNonNullElse(versions, Map.of()));
        System.out.printf(
                "Restored the rule sets %s. `status` shows their snapshots.%n",
                Json.encode(result.restoredRuleSets()).toUtf8());
        if (result.message() != null && !result.message().isEmpty()) {
            System.out.println(result.message());
        }
    }

    private static void warnIfUnconfirmed(JsonNode export, Path file) {
        if (export.path("records").has(AdminMessages.EXPORTED_WITHOUT_QUORUM)) {
            System.err.printf(
                    "Warning: %s was exported without a metadata quorum. It is one node's copy at version=%d, and can lack later deployments. Prefer an export with a higher version.%n",
                    file, export.path("version").asLong());
        }
    }
}
