package io.sentinelsync.rpc;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.sentinelsync.core.Address;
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

    /**
     * Runs a handshake in memory between two endpoints that use these files, and throws if it fails. With an authority,
     * the certificate must also be valid, signed by it and issued for the host of {@code address}.
     */
    public void checkHandshake(Address address) {
        SslContext clientContext = authority != null
                ? createClientContext()
                : buildContext(() -> SslContextBuilder.forClient()
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)
                        .endpointIdentificationAlgorithm(null));
        var server = new EmbeddedChannel(createServerContext().newHandler(ByteBufAllocator.DEFAULT));
        var client =
                new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port()));
        try {
            while (transferOutput(client, server)) {
                transferOutput(server, client);
            }
        } catch (DecoderException e) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "A TLS handshake with certificate=%s and key=%s fails: %s"
                            .formatted(
                                    certificate, key, Throwables.getRootCause(e).getMessage()),
                    e);
        } finally {
            server.releaseOutbound();
            client.releaseOutbound();
        }
    }

    /** Returns whether {@code sender} had output. */
    private static boolean transferOutput(EmbeddedChannel sender, EmbeddedChannel receiver) {
        Object[] messages = sender.outboundMessages().toArray();
        sender.outboundMessages().clear();
        receiver.writeInbound(messages);
        return messages.length > 0;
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
