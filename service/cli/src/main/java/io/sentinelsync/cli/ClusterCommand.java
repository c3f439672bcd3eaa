package io.sentinelsync.cli;

import io.sentinelsync.admin.AdminMessages.ResnapshotConfirmation;
import io.sentinelsync.admin.AdminMessages.SourceMove;
import io.sentinelsync.admin.AdminMessages.Takeover;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.control.backup.ClusterBackup;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description =
                "Backs up a cluster, or gives it a source database. With the tools archive, also runs a cluster on this machine.")
final class ClusterCommand {
    @Command(
            name = "backup",
            description =
                    "Writes a backup into the data directory of every replicator and storage node, while the cluster runs.")
    void createBackup(@Mixin AdminOptions admin) throws IOException {
        ClusterBackup.Result backup = admin.createClient().createBackup();
        System.out.printf(
                "Wrote %s in the data directories of %s. Copy it from each of those nodes, and then delete it there.%n",
                backup.name(), backup.nodeIds());
    }

    @Command(
            name = "take-over",
            description =
                    "Makes this cluster the owner of its source database, with checkpoints above all earlier ones. Every stream re-snapshots.")
    void takeOverSource(
            @Mixin AdminOptions admin,
            @Option(
                            names = "--force",
                            description = "Proceeds although the owner is running, and ends its replication.")
                    boolean isForced)
            throws IOException {
        admin.createClient().takeOverSource(new Takeover(isForced));
        System.out.println(
                "This cluster now owns the source. `status` shows the snapshots, and any rule set that is held.");
    }

    @Command(
            name = "move-source",
            description =
                    "Replicates a renamed or moved database, for which every node is already configured. Every stream re-snapshots.")
    void moveSource(
            @Mixin AdminOptions admin,
            @Option(
                            names = "--to",
                            paramLabel = "HOSTS/DATABASE",
                            required = true,
                            description = "The new source, as `status` prints it.")
                    String target)
            throws IOException {
        System.out.println(
                admin.createClient().moveSource(new SourceMove(target)).message());
    }

    @Command(
            name = "confirm-resnapshot",
            description =
                    "Continues after the source has lost its sentinel and most documents. Clients lose the rows that it still lacks.")
    void confirmResnapshot(
            @Mixin AdminOptions admin,
            @Option(names = "--database", paramLabel = "NAME", required = true) String database)
            throws IOException {
        System.out.println(admin.createClient()
                .confirmResnapshot(new ResnapshotConfirmation(database))
                .message());
    }
}
