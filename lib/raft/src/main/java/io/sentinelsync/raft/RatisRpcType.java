package io.sentinelsync.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link RatisTransport}. Public because Ratis instantiates it by name. */
public final class RatisRpcType implements RpcType {
    static final String TRANSPORT_PARAMETER = "transport";

    @Override
    public String name() {
        return RatisRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(TRANSPORT_PARAMETER, RatisTransport.class);
    }
}
