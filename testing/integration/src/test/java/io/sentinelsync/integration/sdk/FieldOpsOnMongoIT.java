package io.sentinelsync.integration.sdk;

import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;

class FieldOpsOnMongoIT extends FieldOpsScenarios {
    @AutoClose
    private MongoServer server;

    @Override
    void configureSource(LocalClusterSettings settings, Path directory) throws IOException {
        server = MongoServer.startReplicaSet(directory);
        settings.setSourceUri(server.getUri());
    }
}
