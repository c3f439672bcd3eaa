package io.sentinelsync.cli.options;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.core.Urls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the cluster that a command talks to. The token is never an argument, which other users could read. */
public final class AdminOptions {
    private static final String TOKEN_VARIABLE = "SENTINEL_SYNC_ADMIN_TOKEN";

    @Option(names = "--directory", paramLabel = "DIR", description = "The directory of a local cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:SENTINEL_SYNC_ADMIN_URL}",
            description = "Admin URLs of any nodes, or SENTINEL_SYNC_ADMIN_URL. The token is read from "
                    + TOKEN_VARIABLE + ".")
    private @Nullable List<URI> urls;

    @Option(
            names = "--authority",
            paramLabel = "FILE",
            defaultValue = "${env:SENTINEL_SYNC_AUTHORITY}",
            description = "The certificate authority to trust for https URLs, or SENTINEL_SYNC_AUTHORITY.")
    private @Nullable Path authority;

    @Option(
            names = "--allow-plain-text",
            defaultValue = "${env:SENTINEL_SYNC_ALLOW_PLAIN_TEXT:-false}",
            description = "Send the token to http URLs beyond loopback, or SENTINEL_SYNC_ALLOW_PLAIN_TEXT=true.")
    private boolean allowsPlainText;

    public AdminClient createClient() throws IOException {
        if (directory != null) {
            return new AdminClient(ClusterDescriptor.readFromDirectory(directory));
        }
        String token = System.getenv(TOKEN_VARIABLE);
        checkArgument(urls != null, "Give --directory for a local cluster, or --url.");
        checkArgument(
                allowsPlainText || urls.stream().noneMatch(Urls::isPlainTextBeyondLoopback),
                "--url has an http URL beyond loopback, to which the admin token would travel in plain text. Use https, or add --allow-plain-text if the network encrypts the traffic.");
        checkArgument(token != null, "Set the environment variable %s to the value of admin.token.", TOKEN_VARIABLE);
        return new AdminClient(
                urls, token, AdminClient.createTlsContext(authority == null ? null : Files.readString(authority)));
    }
}
