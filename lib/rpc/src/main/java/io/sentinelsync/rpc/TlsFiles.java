package io.sentinelsync.rpc;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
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
    /** Throws if the key does not match the certificate, which otherwise only the peers' handshakes would show. */
    public SslContext createServerContext() {
        if (authority == null) {
            SslContext context = buildServerContext();
            runHandshake(context, createTrustingClientContext().newHandler(ByteBufAllocator.DEFAULT));
            return context;
        }
        new TlsFiles(certificate, key, null).createServerContext();
        return buildServerContext();
    }

    private SslContext buildServerContext() {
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
        SslContext serverContext = createServerContext();
        if (authority != null) {
            runHandshake(
                    serverContext,
                    createClientContext().newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port()));
        }
    }

    /** Uses the JDK's provider, because BoringSSL's client offers no signature algorithm for a P-521 key. */
    private SslContext createTrustingClientContext() {
        return buildContext(() -> SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null));
    }

    private void runHandshake(SslContext serverContext, SslHandler clientHandler) {
        var server = new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
        var client = new EmbeddedChannel(clientHandler);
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
