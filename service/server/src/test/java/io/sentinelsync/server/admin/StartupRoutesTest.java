package io.sentinelsync.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.server.admin.AdminRouter.Access;
import io.sentinelsync.server.admin.AdminRouter.Response;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartupRoutesTest {
    private final AdminRouter router = new AdminRouter(List.of("secret"), List.of());

    /** The command {@code status} requests the events after the status. */
    @Test
    void listsEventsFromMetadataCopyForAuthenticatedRequest() {
        var event = new ClusterEvent(Instant.EPOCH, new NodeId("a"), "NODE_STARTED", null, "nodeId=a started.");
        var changes = new MetadataChanges();
        changes.put(ClusterEvent.TABLE.getKey("1"), event);
        MetadataView copy = MetadataView.EMPTY.applyChanges(1, changes);
        StartupRoutes.addRoutes(router, Reflection.newProxy(Metadata.class, (proxy, method, arguments) -> copy), null);

        Response response = requestEvents(Access.GRANTED);

        assertThat(response.status()).isEqualTo(200);
        assertThat(Json.decode(response.body(), ClusterEvent[].class)).containsExactly(event);
        assertThat(requestEvents(Access.NO_VALID_TOKEN).status()).isEqualTo(401);
    }

    private Response requestEvents(Access access) {
        return router.handleRequest(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/admin/events"),
                access,
                Bytes.fromUtf8(""));
    }
}
