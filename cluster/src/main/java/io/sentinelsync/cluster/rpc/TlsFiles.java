package io.sentinelsync.cluster.rpc;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files of one TLS endpoint.
 *
 * @param key an unencrypted PKCS #8 private key
 * @param authority if present, peers must show a certificate that it signed
 */
public record TlsFiles(Path certificate, Path key, @Nullable Path authority) {
    public SslContext createServerContext() {
        return buildContext(() -> SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .clientAuth(authority == null ? ClientAuth.NONE : ClientAuth.REQUIRE));
    }

    SslContext createClientContext() {
        return buildContext(() -> SslContextBuilder.forClient().keyManager(certificate.toFile(), key.toFile()));
    }

    private SslContext buildContext(Supplier<SslContextBuilder> builderFactory) {
        try {
            SslContextBuilder builder = builderFactory.get();
            return (authority == null ? builder : builder.trustManager(authority.toFile())).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "Cannot load the TLS files certificate=%s, key=%s: %s".formatted(certificate, key, e.getMessage()),
                    e);
        }
    }
}
