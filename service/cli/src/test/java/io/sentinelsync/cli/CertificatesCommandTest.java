package io.sentinelsync.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.server.config.ConfigValues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

class CertificatesCommandTest {
    @TempDir
    private Path directory;

    @Test
    @ExpectedToFail(
            value = "A renewal deletes the certificate and its key before it issues new ones.",
            withExceptions = AssertionError.class)
    void keepsCertificateAndKeyIfRenewalFails() throws IOException {
        checkState(issueCertificate(false) == 0, "The first certificate was not issued.");
        Files.delete(directory.resolve("ca.key"));

        checkState(issueCertificate(true) != 0, "The renewal has succeeded without ca.key.");

        assertThat(directory.resolve("sync-0.crt")).exists();
        assertThat(directory.resolve("sync-0.key")).exists();
    }

    @Test
    @ExpectedToFail(
            value = "A renewal creates a new authority in a directory that has none.",
            withExceptions = AssertionError.class)
    void refusesRenewalWithoutAuthority() {
        assertThat(issueCertificate(true)).as("exit status").isNotZero();
    }

    private int issueCertificate(boolean isRenewal) {
        return new CommandLine(new CertificatesCommand())
                .registerConverter(Duration.class, ConfigValues::parseDuration)
                .setExecutionExceptionHandler((failure, command, parsed) -> 1)
                .execute(
                        "--output-directory=" + directory,
                        "--name=sync-0",
                        "--hosts=localhost",
                        "--renew=" + isRenewal);
    }
}
