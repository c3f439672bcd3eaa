package io.sentinelsync.bench.tablet;

import io.sentinelsync.bench.BenchError;
import io.sentinelsync.core.ServiceException;
import java.net.URI;

/**
 * Where tablets reach one node.
 *
 * @param hasRuleSetPaths whether the node serves each rule set under {@code /rule-sets/NAME}, as this service does
 */
public record SyncEndpoint(String nodeId, URI url, boolean hasRuleSetPaths) {
    public SyncEndpoint {
        if (!"http".equals(url.getScheme()) || url.getRawAuthority() == null) {
            throw new ServiceException(
                    BenchError.INVALID_BENCH_OPTIONS, "Expected a URL such as http://host:port, found " + url);
        }
    }

    String getPath(String ruleSet, String route) {
        return url.getRawPath().replaceFirst("/$", "") + (hasRuleSetPaths ? "/rule-sets/" + ruleSet : "") + route;
    }
}
