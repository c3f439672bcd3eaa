package io.sentinelsync.commands;

import com.fasterxml.jackson.core.type.TypeReference;
import io.sentinelsync.core.Json;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.TokenIssuer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "token", description = "Prints a client's JWT for a local cluster.")
final class TokenCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            required = true,
            description = "The directory of the local cluster.")
    private Path directory;

    @Option(names = "--user", paramLabel = "ID", required = true, description = "The token's subject.")
    private String userId;

    @Option(
            names = {"--rule-set", "--audience"},
            paramLabel = "NAME",
            description = "The rule set's audience, which is its name by default.")
    private String audience = "default";

    @Option(names = "--claims", paramLabel = "JSON", description = "An object of further claims.")
    private String claims = "{}";

    @Option(
            names = "--lifetime",
            paramLabel = "DURATION",
            defaultValue = "12h",
            description = "The time until the token expires.")
    private Duration lifetime;

    @Override
    public Integer call() throws IOException {
        Map<String, Object> extraClaims = Json.MAPPER.readValue(claims, new TypeReference<>() {});
        System.out.println(
                new TokenIssuer(LocalCluster.open(directory).getDescriptor().signingKey())
                        .issueToken(userId, audience, extraClaims, lifetime));
        return 0;
    }
}
