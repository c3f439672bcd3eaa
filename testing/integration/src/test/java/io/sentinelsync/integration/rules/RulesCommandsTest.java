package io.sentinelsync.integration.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cli.rules.RulesExplainCommand;
import io.sentinelsync.cli.rules.RulesValidateCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class RulesCommandsTest {
    static final String RULES = """
            config: {edition: 3}
            streams:
              crew:
                query: |
                  SELECT _id AS id, details ->> 'title' AS title FROM jobs WHERE region < 20
                  AND crew IN (SELECT crew FROM members WHERE user = auth.user_id())
            """;
    private static final String DATA = """
            {"members": [{"user": "u1", "crew": 1}, {"user": "u2", "crew": 2}],
             "jobs": [{"_id": 1, "region": 5, "crew": 1}, {"_id": 2, "region": 25, "crew": 1},
                      {"_id": 3, "region": 5, "crew": "1"}, {"_id": 4, "region": 5},
                      {"_id": 5, "region": 5, "crew": 1, "details": "{"}]}
            """;

    @TempDir
    Path directory;

    /** Checks the exit status, and returns standard output and standard error together. */
    static String runCommand(int expectedStatus, Object command, String... arguments) {
        var output = new StringWriter();
        int status = new CommandLine(command)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        assertThat(status).as("exit status after %s", output).isEqualTo(expectedStatus);
        return output.toString();
    }

    @Test
    void validatesFileAndLocatesError() throws IOException {
        assertThat(runCommand(0, new RulesValidateCommand(), writeFile("rules.yaml", RULES)))
                .contains("jobs, members");
        assertThat(runCommand(
                        1, new RulesValidateCommand(), writeFile("bad.yaml", RULES.replace("user =", "userId ="))))
                .contains("bad.yaml:6: The unquoted name userId");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            1 => crew => is synced => it is in crew|0[1] as jobs/1
            1 => typo => is not synced => does not subscribe to this rule
            2 => crew => is not synced => ("region" < 20) is not true for {"region": 25}
            3 => crew => is not synced => the user has none of its buckets; it is in crew|0["1"]
            4 => crew => is not synced => a bucket parameter is NULL
            5 => crew => is not synced => not valid JSON
            """)
    void explainsDocument(String id, String stream, String expectedSummary, String expectedDetail) throws IOException {
        String output = runCommand(
                0,
                new RulesExplainCommand(),
                writeFile("rules.yaml", RULES),
                "--user=u1",
                "--subscribe=" + stream,
                "--data=" + writeFile("data.json", DATA),
                "--collection=jobs",
                "--id=" + id);

        assertThat(output).contains(expectedSummary, expectedDetail);
    }

    @Test
    void namesSourceOptionsIfDocumentHasNoSource() throws IOException {
        String rulesFile = writeFile("rules.yaml", RULES);

        assertThat(runCommand(1, new RulesExplainCommand(), rulesFile, "--user=u1", "--collection=jobs", "--id=1"))
                .contains("--id requires --source-uri");
    }

    private String writeFile(String name, String content) throws IOException {
        return Files.writeString(directory.resolve(name), content).toString();
    }
}
