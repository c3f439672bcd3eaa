package io.sentinelsync.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.admin.CertificateAuthority;
import io.sentinelsync.server.config.ConfigValues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class CertificatesCommandTest {
    @TempDir
    private Path directory;

    @Test
    void keepsCertificateAndKeyIfRenewalFails() throws IOException {
        checkState(issueCertificate(false) == 0, "The first certificate was not issued.");
        Files.delete(directory.resolve("ca.key"));

        checkState(issueCertificate(true) != 0, "The renewal has succeeded without ca.key.");

        assertThat(directory.resolve("sync-0.crt")).exists();
        assertThat(directory.resolve("sync-0.key")).exists();
    }

    @Test
    void refusesRenewalWithoutAuthority() {
        assertThat(issueCertificate(true)).as("exit status").isNotZero();
    }

    @Test
    void keepsCertificateIfKeyIsOfAnotherAuthority(@TempDir Path otherDirectory) throws IOException {
        checkState(issueCertificate(false) == 0, "The first certificate was not issued.");
        String certificate = Files.readString(directory.resolve("sync-0.crt"));
        new CertificateAuthority(otherDirectory).issueCertificate("sync-0", List.of("localhost"), Duration.ofDays(1));
        Files.copy(otherDirectory.resolve("ca.key"), directory.resolve("ca.key"), StandardCopyOption.REPLACE_EXISTING);

        assertThat(issueCertificate(true)).as("exit status").isNotZero();

        assertThat(directory.resolve("sync-0.crt")).hasContent(certificate);
    }

    @Test
    void replacesCertificateAndKeepsKeyPrivate() throws IOException {
        checkState(issueCertificate(false) == 0, "The first certificate was not issued.");
        String certificate = Files.readString(directory.resolve("sync-0.crt"));

        assertThat(issueCertificate(true)).as("exit status").isZero();

        assertThat(directory.resolve("sync-0.crt")).content().isNotEqualTo(certificate);
        assertThat(Files.getPosixFilePermissions(directory.resolve("sync-0.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
    }

    @ParameterizedTest
    @CsvSource({"a.example:8080, 1d", "https://a.example, 1d", "a.example, 0d"})
    void keepsCertificateIfTheNewOneWouldBeUnusable(String hosts, String validity) throws IOException {
        checkState(issueCertificate(false) == 0, "The first certificate was not issued.");
        String certificate = Files.readString(directory.resolve("sync-0.crt"));

        assertThat(issueCertificate(true, hosts, validity)).as("exit status").isNotZero();

        assertThat(directory.resolve("sync-0.crt")).hasContent(certificate);
    }

    private int issueCertificate(boolean isRenewal) {
        return issueCertificate(isRenewal, "localhost,::1,10.0.0.1,*.sync.example,3f2a_node", "825d");
    }

    private int issueCertificate(boolean isRenewal, String hosts, String validity) {
        return new CommandLine(new CertificatesCommand())
                .registerConverter(Duration.class, ConfigValues::parseDuration)
                .setExecutionExceptionHandler((failure, command, parsed) -> 1)
                .execute(
                        "--output-directory=" + directory,
                        "--name=sync-0",
                        "--hosts=" + hosts,
                        "--validity=" + validity,
                        "--renew=" + isRenewal);
    }
}
