package io.sentinelsync.simulator.replica;

import io.sentinelsync.simulator.CommitRecord;
import java.util.Locale;
import org.bson.BsonString;

/** The type of a logged change. As on Azure, a replacement is an update, and DROP and RENAME are never delivered. */
public enum ChangeType {
    INSERT(CommitRecord.Kind.PUT),
    UPDATE(CommitRecord.Kind.PUT),
    DELETE(CommitRecord.Kind.DELETE),
    DROP(CommitRecord.Kind.DROP),
    RENAME(CommitRecord.Kind.RENAME);

    private final CommitRecord.Kind commitKind;

    ChangeType(CommitRecord.Kind commitKind) {
        this.commitKind = commitKind;
    }

    CommitRecord.Kind getCommitKind() {
        return commitKind;
    }

    public boolean isDelivered() {
        return this != DROP && this != RENAME;
    }

    /** Returns the {@code operationType} field of an event. */
    public BsonString toOperationType() {
        return new BsonString(name().toLowerCase(Locale.ROOT));
    }
}
