package io.sentinelsync.cli;

import io.sentinelsync.bench.cluster.AdminClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "stream", description = "Controls one stream.")
final class StreamCommand {
    @Command(
            name = "resnapshot",
            description =
                    "Scans the source again. Tablets keep the last checkpoint, then download only the differences.")
    void requestResnapshot(
            @Mixin AdminOptions admin,
            @Parameters(
                            paramLabel = "STREAM",
                            defaultValue = "default",
                            description = "A stream ID, or a rule set's name for its active stream.")
                    String stream)
            throws IOException {
        admin.createClient().sendRequest("POST", AdminClient.formatPath("streams", stream, "resnapshot"), null);
        System.out.println("Requested a re-snapshot. `status` shows its progress.");
    }
}
