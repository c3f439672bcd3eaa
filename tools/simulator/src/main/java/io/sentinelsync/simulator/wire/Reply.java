package io.sentinelsync.simulator.wire;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.CommandException;
import io.sentinelsync.simulator.query.RawDocuments;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonDouble;

/** A reply document as a concatenation of shared byte ranges, which are copied only into the socket buffer. */
public record Reply(List<Bytes> segments, Delivery delivery) {
    /** What the connection does with a reply. */
    public enum Delivery {
        SEND,
        CLOSE_CONNECTION,
        FREEZE_CONNECTION
    }

    public static Reply wrapDocument(Bytes document) {
        return new Reply(List.of(document), Delivery.SEND);
    }

    public static Reply createSuccess(BsonDocument fields) {
        return wrapDocument(RawDocuments.encodeDocument(fields.append("ok", new BsonDouble(1))));
    }

    public static Reply createFailure(CommandException failure) {
        return wrapDocument(RawDocuments.encodeDocument(failure.toReply()));
    }

    public Reply withDelivery(Delivery newDelivery) {
        return new Reply(segments, newDelivery);
    }
}
