package io.sentinelsync.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.InetAddresses;
import io.sentinelsync.core.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;

/** Issues nodes' certificates. The authority, ca.crt and ca.key, is created on first use. */
public final class CertificateAuthority {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);

    private final Path directory;

    public CertificateAuthority(Path directory) {
        this.directory = directory;
    }

    /** Writes NAME.crt and NAME.key, and returns the node's files by their key in {@code cluster.tls}. */
    public Map<String, Path> issueCertificate(String name, List<String> hosts, Duration validity) throws IOException {
        checkName(name);
        checkArgument(
                !Files.exists(directory.resolve(name + ".key")),
                "%s.key exists in %s. Add --renew to replace it.",
                name,
                directory);
        return writeFiles(name, hosts, validity);
    }

    /** Replaces NAME.crt and NAME.key, which a failure leaves as they were. Never creates an authority. */
    public void renewCertificate(String name, List<String> hosts, Duration validity) throws IOException {
        checkName(name);
        for (String fileName : List.of("ca.crt", "ca.key")) {
            checkArgument(
                    Files.exists(directory.resolve(fileName)),
                    "--renew needs the authority, but %s has no %s. Nothing has changed.",
                    directory,
                    fileName);
        }
        writeFiles(name, hosts, validity);
    }

    private Map<String, Path> writeFiles(String name, List<String> hosts, Duration validity) throws IOException {
        for (String host : hosts) {
            checkArgument(
                    InetAddresses.isInetAddress(host) || host.matches("(\\*\\.)?[\\w.-]+"),
                    "--hosts has \"%s\", which is not a DNS name or an IP address. Omit any scheme or port. Nothing has changed.",
                    host);
        }
        try {
            signNewKey(name, hosts, validity);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("Cannot issue a certificate for name=%s: %s".formatted(name, e), e);
        }
        return ImmutableMap.of(
                "certificate",
                directory.resolve(name + ".crt"),
                "key",
                directory.resolve(name + ".key"),
                "authority",
                directory.resolve("ca.crt"));
    }

    private static void checkName(String name) {
        checkArgument(
                name.matches("[\\w.-]+") && !name.equals("ca"), "--name=%s must be a file name other than ca.", name);
    }

    private void signNewKey(String name, List<String> hosts, Duration validity)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        if (!Files.exists(directory.resolve("ca.crt"))) {
            createAuthority();
        }
        var authority = (X509CertificateHolder) readPem("ca.crt");
        PrivateKey authorityKey = new JcaPEMKeyConverter().getPrivateKey(PrivateKeyInfo.getInstance(readPem("ca.key")));
        KeyPair keys = generateKeys();
        GeneralName[] alternativeNames = hosts.stream()
                .map(host -> new GeneralName(
                        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        X509CertificateHolder certificate = signCertificate(
                createBuilder(authority.getSubject(), new X500Name("CN=" + name), keys, validity)
                        .addExtension(
                                Extension.authorityKeyIdentifier,
                                false,
                                new JcaX509ExtensionUtils()
                                        .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
                        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames)),
                authorityKey);
        try {
            checkArgument(
                    certificate.isSignatureValid(new JcaContentVerifierProviderBuilder().build(authority)),
                    "ca.key in %s is not the key of the first certificate in ca.crt. Nothing has changed.",
                    directory);
        } catch (CertException e) {
            throw new GeneralSecurityException(e);
        }
        writeCertificate(name, keys, certificate);
    }

    private void createAuthority() throws IOException, GeneralSecurityException, OperatorCreationException {
        checkArgument(
                !Files.exists(directory.resolve("ca.key")),
                "%s has ca.key, but no ca.crt. Nothing has changed.",
                directory);
        Files.createDirectories(directory);
        KeyPair keys = generateKeys();
        // TLS libraries look up an issuer by its subject, so the authorities of one bundle need different subjects.
        var subject = new X500Name("CN=sentinel-sync authority " + UUID.randomUUID());
        writeCertificate(
                "ca",
                keys,
                signCertificate(
                        createBuilder(subject, subject, keys, AUTHORITY_VALIDITY)
                                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
                        keys.getPrivate()));
    }

    private Object readPem(String fileName) throws IOException {
        try (var parser = new PEMParser(Files.newBufferedReader(directory.resolve(fileName)))) {
            return parser.readObject();
        }
    }

    /** Moves the two files into place only once both are complete. */
    private void writeCertificate(String baseName, KeyPair keys, X509CertificateHolder certificate) throws IOException {
        // Only its owner can read a temporary file.
        Path keyFile = Files.createTempFile(directory, baseName + ".key", ".tmp");
        Path certificateFile = directory.resolve(baseName + ".crt.tmp");
        try {
            writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null));
            writePem(certificateFile, certificate);
            DurableFiles.movePath(certificateFile, directory.resolve(baseName + ".crt"));
            DurableFiles.movePath(keyFile, directory.resolve(baseName + ".key"));
        } finally {
            Files.deleteIfExists(keyFile);
            Files.deleteIfExists(certificateFile);
        }
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws OperatorCreationException {
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
    }

    private static void writePem(Path file, Object content) throws IOException {
        try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(content);
        }
        DurableFiles.syncPath(file);
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(Duration.ofDays(1))),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
