package io.sentinelsync.gateway;

import com.google.common.primitives.Ints;
import io.sentinelsync.cluster.rpc.TlsFiles;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a node's tablet endpoint.
 *
 * @param listen port 0 selects a free port
 * @param database the source database, for compiling rules
 * @param inlineKeys JSON texts, each one JWK or a JWK set
 * @param jwksUrls locations of public JWK sets, which are fetched periodically
 * @param threadCount event loops for tablet sockets
 * @param workerThreadCount threads that encode and compress downloads, and as many that verify signatures
 */
public record GatewaySettings(
        Address listen,
        @Nullable TlsFiles tls,
        String database,
        List<String> inlineKeys,
        List<URI> jwksUrls,
        int threadCount,
        int workerThreadCount,
        GatewayLimits limits) {
    public GatewaySettings {
        inlineKeys = List.copyOf(inlineKeys);
        jwksUrls = List.copyOf(jwksUrls);
        if (inlineKeys.isEmpty() && jwksUrls.isEmpty()) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "The gateway has no key to verify tablets' tokens. Remedy: configure an inline JWK or a JWKS URL.");
        }
        GatewayLimits.checkPositive("threadCount", threadCount);
        GatewayLimits.checkPositive("workerThreadCount", workerThreadCount);
    }

    public static GatewaySettings createDefault(
            Address listen, @Nullable TlsFiles tls, String database, List<String> inlineKeys, List<URI> jwksUrls) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return new GatewaySettings(
                listen,
                tls,
                database,
                inlineKeys,
                jwksUrls,
                coreCount >= 4 ? 2 : 1,
                Ints.constrainToRange(coreCount / 2, 1, 4),
                GatewayLimits.createDefault());
    }

    public GatewaySettings withLimits(GatewayLimits newLimits) {
        return new GatewaySettings(
                listen, tls, database, inlineKeys, jwksUrls, threadCount, workerThreadCount, newLimits);
    }

    /** Omits keys and URLs, which can hold secrets. */
    @Override
    public String toString() {
        return "GatewaySettings[listen=%s, threadCount=%d, limits=%s]".formatted(listen, threadCount, limits);
    }
}
