package io.sentinelsync.source.mongo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.io.File;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * Divides the options of a source URI into those for the driver and those that the service applies, and refuses all others
 * by name. The driver would ignore an option that it lacks, and a boolean that it cannot parse, and connect without it.
 */
final class UriOptions {
    private static final String CA_FILE = "tlscafile";
    private static final String KEY_FILE = "tlscertificatekeyfile";
    private static final String KEY_PASSWORD = "tlscertificatekeyfilepassword";
    private static final Set<String> TRUE_VALUES = Set.of("true", "yes", "1");
    private static final Set<String> FALSE_VALUES = Set.of("false", "no", "0");

    private static final ImmutableSet<String> DRIVER_BOOLEANS = parseNames(
            "tls ssl tlsAllowInvalidHostnames sslInvalidHostnameAllowed directConnection loadBalanced enableOverloadRetargeting");

    /** The driver's list is private. {@code SourceValidationTest} compares this one with it. */
    private static final ImmutableSet<String> DRIVER_OPTIONS = parseNames("""
            appName authMechanism authMechanismProperties authSource compressors connectTimeoutMS gssapiServiceName
            heartbeatFrequencyMS j journal localThresholdMS maxAdaptiveRetries maxConnecting maxIdleTimeMS maxLifeTimeMS
            maxPoolSize maxStalenessSeconds minPoolSize proxyHost proxyPassword proxyPort proxyUsername readConcernLevel
            readPreference readPreferenceTags replicaSet retryReads retryWrites safe serverMonitoringMode
            serverSelectionTimeoutMS socketTimeoutMS srvAllowedHostsSuffix srvMaxHosts srvServiceName uuidRepresentation w
            waitQueueTimeoutMS wTimeout wTimeoutMS zlibCompressionLevel
            """);

    /** It would replace the service's socket timeouts and add a second maxTimeMS to getMore. */
    private static final String OVERRIDDEN_TIMEOUT = "timeoutms";

    /** The service always verifies the server's certificate chain, so these options can only be false. */
    private static final ImmutableSet<String> ALWAYS_FALSE = parseNames("tlsInsecure tlsAllowInvalidCertificates");

    /** The JVM checks no revocation by default, and a URI cannot enable that, so these options can only be true. */
    private static final ImmutableSet<String> ALWAYS_TRUE =
            parseNames("tlsDisableCertificateRevocationCheck tlsDisableOCSPEndpointCheck");

    private final Map<String, String> tlsOptions = new HashMap<>();
    private final String driverUri;

    UriOptions(String uri) {
        int queryStart = uri.indexOf('?') + 1;
        List<String> driverOptions = new ArrayList<>();
        List<String> options = queryStart == 0
                ? List.of()
                : Splitter.onPattern("[&;]").omitEmptyStrings().splitToList(uri.substring(queryStart));
        for (int index = 0; index < options.size(); index++) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(options.get(index));
            // After an unescaped ? in a password, the text up to the @ is the rest of that password.
            boolean canBePassword =
                    options.subList(index, options.size()).stream().anyMatch(UriOptions::canEndPassword);
            String label = canBePassword ? "at index=" + index : parts.get(0);
            if (parts.size() == 1) {
                throw createRefusal(
                        "at index=" + index, "has no value", "write NAME=VALUE, and percent-encode the password.");
            }
            if (readOption(parts.get(0).toLowerCase(Locale.ROOT), parts.get(1), label)) {
                driverOptions.add(options.get(index));
            }
        }
        if (tlsOptions.containsKey(KEY_PASSWORD) && !tlsOptions.containsKey(KEY_FILE)) {
            throw createRefusal("tlsCertificateKeyFilePassword", "has no key to decrypt", "add tlsCertificateKeyFile.");
        }
        driverUri = queryStart == 0 ? uri : uri.substring(0, queryStart) + String.join("&", driverOptions);
    }

    /** Returns the URI with only the options that the driver must apply. */
    String getDriverUri() {
        return driverUri;
    }

    /** Reads the PEM files that the URI names. Without any, the driver uses the JVM's key store and trust store. */
    Optional<SSLContext> createTlsContext() {
        if (tlsOptions.isEmpty()) {
            return Optional.empty();
        }
        String caFile = tlsOptions.get(CA_FILE);
        String keyFile = tlsOptions.get(KEY_FILE);
        SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
        try {
            if (caFile != null) {
                builder.trustManager(new File(caFile));
            }
        } catch (IllegalArgumentException e) {
            throw createRefusal(
                    "tlsCAFile=" + caFile,
                    "cannot be read: " + e.getCause(),
                    "name a readable file of PEM certificates.");
        }
        try {
            if (keyFile != null) {
                builder.keyManager(new File(keyFile), new File(keyFile), tlsOptions.get(KEY_PASSWORD));
            }
            return Optional.of(((JdkSslContext) builder.build()).context());
        } catch (IllegalArgumentException | SSLException e) {
            throw createRefusal(
                    "tlsCertificateKeyFile=" + keyFile,
                    "cannot be read: " + e.getCause(),
                    "name a readable PEM file with the client's certificate and private key. If the key is encrypted, set tlsCertificateKeyFilePassword.");
        }
    }

    /** Returns whether the driver applies the option. {@code name} is in lower case, and {@code label} names it in an error. */
    private boolean readOption(String name, String encodedValue, String label) {
        String flag = encodedValue.toLowerCase(Locale.ROOT);
        if (name.equals(CA_FILE) || name.equals(KEY_FILE) || name.equals(KEY_PASSWORD)) {
            tlsOptions.put(name, decodeValue(encodedValue, label));
        } else if (DRIVER_BOOLEANS.contains(name)) {
            if (!TRUE_VALUES.contains(flag) && !FALSE_VALUES.contains(flag)) {
                throw createRefusal(label, "is not a boolean", "write true or false.");
            }
        } else if (ALWAYS_FALSE.contains(name)) {
            if (!FALSE_VALUES.contains(flag)) {
                throw createRefusal(
                        label,
                        "can only be false, because the service always verifies the source's certificate",
                        "name that certificate or its authority in tlsCAFile. If it is issued for another host name, add tlsAllowInvalidHostnames=true.");
            }
        } else if (ALWAYS_TRUE.contains(name)) {
            if (!TRUE_VALUES.contains(flag)) {
                throw createRefusal(
                        label, "can only be true, because the URI cannot enable revocation checks", "remove it.");
            }
        } else if (!DRIVER_OPTIONS.contains(name) && !name.equals(OVERRIDDEN_TIMEOUT)) {
            throw createRefusal(label, "is not supported", "correct or remove it.");
        }
        return DRIVER_OPTIONS.contains(name) || DRIVER_BOOLEANS.contains(name);
    }

    /** Azure's URIs have an @ in the value of appName. */
    private static boolean canEndPassword(String option) {
        return option.contains("@") && !option.toLowerCase(Locale.ROOT).startsWith("appname=");
    }

    /** Omits the decoder's exception, whose message quotes a part of the value. */
    private static String decodeValue(String encodedValue, String label) {
        try {
            return URLDecoder.decode(encodedValue, UTF_8);
        } catch (IllegalArgumentException e) {
            throw createRefusal(label, "has a malformed percent-encoding", "write % as %25.");
        }
    }

    private static SourceException createRefusal(String label, String defect, String remedy) {
        return new SourceException(
                SourceError.SOURCE_SETTINGS_INVALID, "The source URI's option %s %s.".formatted(label, defect), remedy);
    }

    private static ImmutableSet<String> parseNames(String names) {
        return ImmutableSet.copyOf(Splitter.onPattern("\\s+").omitEmptyStrings().split(names.toLowerCase(Locale.ROOT)));
    }
}
