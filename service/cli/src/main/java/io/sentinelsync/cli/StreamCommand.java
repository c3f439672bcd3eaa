package io.sentinelsync.cli;

import io.sentinelsync.cli.options.StreamOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "stream", description = "Controls one stream.")
final class StreamCommand {
    @Command(
            name = "resnapshot",
            description =
                    "Scans the source again. Clients keep the last checkpoint, then download only the differences.")
    void requestResnapshot(@Mixin StreamOptions stream) throws IOException {
        stream.sendCommand("resnapshot");
    }

    @Command(
            name = "end-reload-wait",
            description = "Stops waiting for dropped collections to be loaded again, and publishes them as they are.")
    void endReloadWait(@Mixin StreamOptions stream) throws IOException {
        stream.sendCommand("end-reload-wait");
    }

    @Command(
            name = "pause",
            description = "Stops applying changes. Clients keep the last checkpoint, and the spools keep the position.")
    void pauseStream(@Mixin StreamOptions stream) throws IOException {
        stream.sendCommand("pause");
    }

    @Command(name = "resume", description = "Continues a paused stream from its position.")
    void resumeStream(@Mixin StreamOptions stream) throws IOException {
        stream.sendCommand("resume");
    }
}
