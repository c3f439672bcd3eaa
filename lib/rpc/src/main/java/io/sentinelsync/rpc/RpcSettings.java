package io.sentinelsync.rpc;

import io.sentinelsync.core.Address;
import org.jspecify.annotations.Nullable;

/**
 * The node's cluster port.
 *
 * @param advertise the address that peers dial; port 0 stands for the bound port
 */
public record RpcSettings(
        Address listen, Address advertise, @Nullable TlsFiles tls, int threadCount) {
    /** Returns plaintext settings on 127.0.0.1; {@code port} 0 selects a free port. */
    public static RpcSettings forLoopback(int port) {
        var address = new Address("127.0.0.1", port);
        return new RpcSettings(address, address, null, 2);
    }
}
