package io.sentinelsync.gateway;

import com.google.common.primitives.Ints;
import io.sentinelsync.core.Address;
import io.sentinelsync.rpc.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a node's client endpoint.
 *
 * @param listen port 0 selects a free port
 * @param database the source database, for compiling rules
 * @param threadCount event loops for client sockets
 * @param workerThreadCount threads that encode and compress downloads, and as many that verify signatures
 */
public record GatewaySettings(
        Address listen,
        @Nullable TlsFiles tls,
        String database,
        TokenSettings tokens,
        int threadCount,
        int workerThreadCount,
        GatewayLimits limits) {
    public GatewaySettings {
        GatewayLimits.checkPositive("threadCount", threadCount);
        GatewayLimits.checkPositive("workerThreadCount", workerThreadCount);
    }

    public static GatewaySettings createDefault(
            Address listen, @Nullable TlsFiles tls, String database, TokenSettings tokens) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return new GatewaySettings(
                listen,
                tls,
                database,
                tokens,
                coreCount >= 4 ? Ints.constrainToRange(coreCount / 4, 2, 8) : 1,
                Ints.constrainToRange(coreCount / 2, 1, 4),
                GatewayLimits.createDefault());
    }

    public GatewaySettings withLimits(GatewayLimits newLimits) {
        return new GatewaySettings(listen, tls, database, tokens, threadCount, workerThreadCount, newLimits);
    }
}
