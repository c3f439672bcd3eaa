package io.sentinelsync.cli.options;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.admin.AdminClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The cluster and the stream that a command concerns. */
public final class StreamOptions {
    @Mixin
    private AdminOptions admin;

    @Parameters(
            paramLabel = "STREAM",
            arity = "0..1",
            description =
                    "A stream ID, or a rule set's name for its active stream. Required with several rule sets; otherwise `default`.")
    private @Nullable String stream;

    public AdminClient createClient() throws IOException {
        return admin.createClient();
    }

    public String resolveStream(AdminClient client) {
        return RuleSetNames.resolveName(client, stream, "a stream ID or a rule set's name");
    }

    /** Sends {@code command} and prints what it changed. */
    public void sendCommand(String command) throws IOException {
        AdminClient client = createClient();
        String name = resolveStream(client);
        System.out.println(requireNonNullElse(
                client.controlStream(name, command).message(),
                "Applied " + AdminClient.formatPath("streams", name, command) + "."));
    }
}
