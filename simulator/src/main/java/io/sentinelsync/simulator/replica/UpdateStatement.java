package io.sentinelsync.simulator.replica;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.Update;
import org.bson.BsonDocument;

/** A decoded update statement that memoizes its last result, so that it can be computed ahead. Not thread-safe. */
final class UpdateStatement {
    final BsonDocument fields;
    final Update update;
    private Bytes lastInput = Bytes.EMPTY;
    private Bytes lastOutput = Bytes.EMPTY;

    UpdateStatement(Bytes encoded, long nowMillis) {
        fields = RawDocuments.decodeDocument(encoded);
        update = new Update(fields.get("u"), nowMillis);
    }

    Bytes applyTo(Bytes document) {
        if (!document.equals(lastInput)) {
            lastOutput = update.applyTo(document);
            lastInput = document;
        }
        return lastOutput;
    }
}
