package io.sentinelsync.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.admin.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "certificates",
        description =
                "Creates NAME.crt and NAME.key for one node, signed by the authority ca.crt, which is created on first use.")
public final class CertificatesCommand implements Callable<Integer> {
    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            required = true,
            description = "Holds the authority and the certificates.")
    private Path outputDirectory;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            required = true,
            description = "The base name of the files, typically the node ID.")
    private String name;

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            required = true,
            description = "Every DNS name and IP address by which the node is reached.")
    private List<String> hosts;

    @Option(
            names = "--validity",
            paramLabel = "DURATION",
            defaultValue = "825d",
            description = "The lifetime of the node's certificate.")
    private Duration validity;

    @Option(
            names = "--renew",
            description = "Replaces an existing certificate and key of this name. Needs ca.crt and ca.key.")
    private boolean replacesExisting;

    @Override
    public Integer call() throws IOException {
        checkArgument(validity.compareTo(Duration.ZERO) > 0, "--validity must be positive. Nothing has changed.");
        var authority = new CertificateAuthority(outputDirectory);
        if (replacesExisting) {
            authority.renewCertificate(name, hosts, validity);
        } else {
            authority.issueCertificate(name, hosts, validity);
        }
        System.out.printf(
                "Copy ca.crt, %s.crt and %s.key from %s to the node. Keep ca.key off the nodes.%n",
                name, name, outputDirectory);
        return 0;
    }
}
