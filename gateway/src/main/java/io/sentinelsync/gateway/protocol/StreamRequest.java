package io.sentinelsync.gateway.protocol;

import io.sentinelsync.rules.RequestContext;
import java.util.Map;

/**
 * A validated stream request.
 *
 * @param positions the client's last operation ID by bucket name. The names grant no access
 */
public record StreamRequest(String clientId, Map<String, Long> positions, RequestContext context) {}
