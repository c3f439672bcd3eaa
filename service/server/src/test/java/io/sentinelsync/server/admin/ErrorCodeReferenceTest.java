package io.sentinelsync.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.server.reference.ReferenceComment;
import io.sentinelsync.server.reference.ReferencePage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ErrorCodeReferenceTest {
    private static final ImmutableMap<String, String> HEADINGS_BY_ENUM = ImmutableMap.<String, String>builder()
            .put("Code", "Conditions")
            .put("GatewayError", "Client errors")
            .put("ServerError", "The admin API and deployments")
            .put("LaunchError", "Commands")
            .put("CoreError", "General errors")
            .put("ClusterError", "Nodes and metadata")
            .put("SourceError", "The source")
            .put("SentinelError", "The sentinel")
            .put("ReplicatorError", "Streams")
            .put("RulesError", "Sync rules")
            .put("SpoolError", "Spools")
            .put("StorageError", "Storage")
            .put("VerificationError", "Verification")
            .put("CompressionError", "Row compression")
            .put("FeedError", "Feeds")
            .put("RaftError", "Replicated logs")
            .put("RocksError", "Local databases")
            .put("RpcError", "Calls between nodes")
            .buildOrThrow();
    private static final Pattern ENUM_BODY =
            Pattern.compile("(?ms)^( *)public enum (\\w+) implements ErrorCode \\{(.*?)^\\1}");
    private static final Pattern CONSTANT =
            Pattern.compile("(?m)^ +(?:/\\*\\*((?:(?!\\*/)[\\s\\S])*+)\\*/\\s+)?([A-Z][A-Z0-9_]+)(?:\\(|[,;]?$)");
    private static final int DEFAULT_ADMIN_STATUS = 503;

    @Test
    void pageHasEveryCode() throws IOException {
        Map<String, String> bodiesByEnum = readEnumBodies();
        assertThat(bodiesByEnum.keySet()).hasSameElementsAs(HEADINGS_BY_ENUM.keySet());

        List<String> sections = HEADINGS_BY_ENUM.entrySet().stream()
                .map(entry -> "## " + entry.getValue() + "\n\n"
                        + ReferencePage.formatTable(
                                List.of("Code", "Meaning"),
                                CONSTANT.matcher(bodiesByEnum.get(entry.getKey()))
                                        .results()
                                        .map(constant -> createRow(entry.getKey(), constant))
                                        .toList()))
                .toList();
        ReferencePage.checkGeneratedPart("error-codes.md", String.join("\n", sections));
    }

    private static Map<String, String> readEnumBodies() throws IOException {
        Map<String, String> bodiesByEnum = new HashMap<>();
        for (String group : List.of("lib", "service")) {
            try (Stream<Path> modules = Files.list(ReferencePage.REPOSITORY.resolve(group))) {
                for (Path module : modules.filter(path -> Files.exists(path.resolve("pom.xml")))
                        .toList()) {
                    ENUM_BODY
                            .matcher(ReferenceComment.readSources(module))
                            .results()
                            .forEach(match -> bodiesByEnum.put(match.group(2), match.group(3)));
                }
            }
        }
        return bodiesByEnum;
    }

    private static List<String> createRow(String enumName, MatchResult constant) {
        String code = constant.group(2);
        assertThat(constant.group(1)).as("the Javadoc of %s.%s", enumName, code).isNotBlank();
        String description = constant.group(1)
                .replaceAll("\\n *\\*? *", " ")
                .replaceAll("\\{@(?:code|link) #?([^}]+)}", "`$1`")
                .strip();
        return List.of("`" + code + "`" + describeStatus(enumName, code), description);
    }

    private static String describeStatus(String enumName, String code) {
        if (enumName.equals(GatewayError.class.getSimpleName())) {
            GatewayError error = GatewayError.valueOf(code);
            return " (%d, `%s`)".formatted(error.getHttpStatus(), error.getProtocolCode());
        }
        int status = AdminRouter.Response.fromFailure(new ServiceException(() -> code, ""))
                .status();
        return status == DEFAULT_ADMIN_STATUS ? "" : " (%d)".formatted(status);
    }
}
