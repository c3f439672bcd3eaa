package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ServerAddress;
import com.mongodb.connection.ClusterId;
import com.mongodb.connection.ConnectionId;
import com.mongodb.connection.ServerId;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;

class RouterSocketsTest {
    private static final ServerAddress SERVER = new ServerAddress("router", 27017);
    private static final long GENERATION = 7;

    private final RouterSockets sockets = new RouterSockets();
    private final ConnectionId socket = new ConnectionId(new ServerId(new ClusterId(), SERVER));

    @Test
    void rejectsSocketToExactCopyAfterNextBump() {
        observeBump(5);
        assertThat(sockets.acceptProbe(socket, 5, createFindReply(5))).isTrue();
        assertThat(sockets.findRequiredCounter(socket, GENERATION)).isEmpty();

        observeBump(6);

        assertThat(sockets.findRequiredCounter(socket, GENERATION)).hasValue(6);
        assertThat(sockets.acceptProbe(socket, 6, createFindReply(5))).isFalse();
        assertThat(sockets.findRequiredCounter(socket, GENERATION)).hasValue(6);
    }

    @Test
    void stopsProbingSocketWhoseCounterHasRisen() {
        sockets.acceptProbe(socket, 5, createFindReply(5));
        sockets.acceptProbe(socket, 6, createFindReply(6));

        observeBump(100);

        assertThat(sockets.findRequiredCounter(socket, GENERATION)).isEmpty();
    }

    @Test
    void followsRestoreAndDeletionThatAcceptedSocketShows() {
        observeBump(100);

        sockets.observeReply(SERVER, GENERATION, RouterSockets.createProbe(), createFindReply(3));
        assertThat(sockets.findRequiredCounter(socket, GENERATION)).hasValue(3);

        sockets.observeReply(
                SERVER, GENERATION, RouterSockets.createProbe(), RawBsonDocument.parse("{cursor: {firstBatch: []}}"));
        assertThat(sockets.findRequiredCounter(socket, GENERATION)).isEmpty();
    }

    @Test
    void requiresNoCounterOfEarlierGeneration() {
        observeBump(100);

        assertThat(sockets.findRequiredCounter(socket, GENERATION + 1)).isEmpty();
    }

    private void observeBump(long counter) {
        sockets.observeReply(
                SERVER,
                GENERATION,
                BsonDocument.parse("{findAndModify: '_sentinel_sync'}"),
                RawBsonDocument.parse("{value: {counter: %d}}".formatted(counter)));
    }

    private static RawBsonDocument createFindReply(long counter) {
        return RawBsonDocument.parse("{cursor: {firstBatch: [{counter: %d}]}}".formatted(counter));
    }
}
