package io.sentinelsync.control.status;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.TlsFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * When a certificate that a node has loaded expires.
 *
 * @param key the configuration key of its file, such as {@code cluster.tls.certificate}
 */
public record CertificateExpiry(String key, Instant expiresAt) {
    private static final Pattern CERTIFICATE_BLOCK =
            Pattern.compile("-+BEGIN[^-]*CERTIFICATE-+[^-]+-+END[^-]*CERTIFICATE-+");

    /** Reads the files of the configuration section {@code section}. */
    public static List<CertificateExpiry> readFiles(String section, @Nullable TlsFiles tls) {
        List<CertificateExpiry> expiries = new ArrayList<>();
        if (tls != null) {
            // Every certificate of a chain must be valid. A bundle of authorities can keep a retired one.
            expiries.add(new CertificateExpiry(
                    section + ".tls.certificate", Collections.min(readExpiryTimes(tls.certificate()))));
            if (tls.authority() != null) {
                expiries.add(new CertificateExpiry(
                        section + ".tls.authority", Collections.max(readExpiryTimes(tls.authority()))));
            }
        }
        return expiries;
    }

    private static List<Instant> readExpiryTimes(Path file) {
        try {
            // The file can also hold a private key, which CertificateFactory would refuse.
            String pem = CERTIFICATE_BLOCK
                    .matcher(Files.readString(file, ISO_8859_1))
                    .results()
                    .map(MatchResult::group)
                    .collect(Collectors.joining("\n"));
            return CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(pem.getBytes(ISO_8859_1)))
                    .stream()
                    .map(certificate ->
                            ((X509Certificate) certificate).getNotAfter().toInstant())
                    .toList();
        } catch (IOException | CertificateException e) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT, "Cannot read the certificates in file=%s: %s".formatted(file, e), e);
        }
    }
}
