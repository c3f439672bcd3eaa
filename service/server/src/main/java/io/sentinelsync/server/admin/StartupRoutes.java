package io.sentinelsync.server.admin;

import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.control.status.StatusCollector;
import io.sentinelsync.server.admin.AdminRouter.Response;

/** The routes of a starting node that has a copy of the metadata but finds no quorum. */
public final class StartupRoutes {
    private StartupRoutes() {}

    public static void addRoutes(AdminRouter router, Metadata metadata, StatusCollector status) {
        router.addStartupRoute("GET /admin/status", request -> status.collectStatus(null));
        router.addStartupRoute(
                "GET /admin/events", request -> metadata.getView().list(ClusterEvent.TABLE));
        router.addStartupRoute(
                "GET /admin/metadata",
                request -> new Response(200, "application/json", MetadataRestore.createExport(metadata)));
    }
}
