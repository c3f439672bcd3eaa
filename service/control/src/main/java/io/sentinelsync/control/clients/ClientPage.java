package io.sentinelsync.control.clients;

import io.sentinelsync.core.NodeId;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /admin/clients?staleForSeconds=N}.
 *
 * @param clients the stalest first. A page that is not the last can have fewer than the limit, or none
 * @param nextCursor null on the last page
 * @param missingNodes the gateways that did not answer
 * @param warning null unless {@code missingNodes} has elements
 */
public record ClientPage(
        Instant time,
        List<ListedClient> clients,
        @Nullable String nextCursor,
        List<NodeId> missingNodes,
        @Nullable String warning) {
    /**
     * The newest state of one device of a user.
     *
     * @param node the gateway of the last contact
     * @param staleForSeconds the time since {@code syncedAt}, or since the first connect if that is null; 0 for a current client
     * @param syncedAt the time up to which the client has the source's changes; null if it has completed no checkpoint
     * @param cause explains {@code state}
     */
    public record ListedClient(
            String userId,
            String clientId,
            Map<String, String> appMetadata,
            String ruleSet,
            NodeId node,
            long staleForSeconds,
            @Nullable Instant syncedAt,
            Instant lastContactAt,
            String state,
            String cause) {
        public ListedClient withState(String newState) {
            return new ListedClient(
                    userId,
                    clientId,
                    appMetadata,
                    ruleSet,
                    node,
                    staleForSeconds,
                    syncedAt,
                    lastContactAt,
                    newState,
                    ConnectionStates.explainState(newState));
        }
    }
}
