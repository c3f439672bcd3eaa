package io.sentinelsync.cli.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class AdminOptionsTest {
    /** Creating a client opens no connection. It can also fail because the token's variable is not set. */
    @ParameterizedTest
    @CsvSource({
        "--url http://node.invalid, true",
        "--url http://node.invalid --allow-plain-text, false",
        "--url https://node.invalid, false",
        "--url http://127.0.0.1:1, false"
    })
    void refusesPlainTextBeyondLoopbackUnlessAllowed(String arguments, boolean isRefusalExpected) {
        AdminOptions options = CommandLine.populateCommand(new AdminOptions(), arguments.split(" "));

        assertThat(String.valueOf(catchThrowable(options::createClient)).contains("plain text"))
                .isEqualTo(isRefusalExpected);
    }
}
