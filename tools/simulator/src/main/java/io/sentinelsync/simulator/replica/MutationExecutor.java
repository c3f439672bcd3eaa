package io.sentinelsync.simulator.replica;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.query.CommandException;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.query.Values;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt64;
import org.bson.BsonNumber;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Executes the mutations of one transaction. Deterministic: time comes from the log entry. */
final class MutationExecutor {
    private static final DocumentKey SENTINEL_KEY =
            DocumentKey.fromBsonValue(new BsonString(SentinelStore.DOCUMENT_ID));

    private final Transaction transaction;
    private final Database database;
    private final String databaseName;

    MutationExecutor(Transaction transaction, Database database, String databaseName) {
        this.transaction = transaction;
        this.database = database;
        this.databaseName = databaseName;
    }

    /**
     * Rethrows a failure of this node's database, which other voters would not repeat. Any other failure becomes the
     * reply, because it would otherwise stop every voter, and again at every replay.
     */
    static CommandException translateFailure(RuntimeException failure) {
        CommandException inputFailure = CommandException.fromInputFailure(failure);
        if (inputFailure == null && failure instanceof ServiceException) {
            throw failure;
        }
        return inputFailure != null ? inputFailure : ServerCode.INTERNAL_ERROR.createError("%s", failure);
    }

    /** Returns the BSON reply. */
    Bytes executeMutation(Mutation mutation) {
        if (mutation.isFromService()) {
            transaction.addToCounter(Counters.SERVICE_WRITES, 1);
        }
        try {
            return RawDocuments.encodeDocument(computeReply(mutation).append("ok", new BsonDouble(1)));
        } catch (RuntimeException e) {
            return RawDocuments.encodeDocument(translateFailure(e).toReply());
        }
    }

    private BsonDocument computeReply(Mutation mutation) {
        String target = mutation.target();
        switch (mutation.kind()) {
            case INSERT, UPDATE, DELETE -> {
                return new WriteExecutor(database, target)
                        .executeStatements(mutation, statement -> database.applyPreparedResult(mutation, statement));
            }
            case FIND_AND_MODIFY -> {
                return new WriteExecutor(database, target)
                        .findAndModify(
                                RawDocuments.decodeDocument(mutation.arguments().get(0)));
            }
            case BARRIER -> {}
            case CREATE -> database.findOrCreateCollection(target);
            case DROP -> database.dropCollection(target);
            case DROP_DATABASE -> database.dropDatabase(target);
            case RENAME -> {
                BsonDocument command =
                        RawDocuments.decodeDocument(mutation.arguments().get(0));
                database.renameCollection(
                        target,
                        Namespace.parse(command.getString("to").getValue()).toString(),
                        Values.readFlag(command, "dropTarget"));
            }
            case REPLACE_DOCUMENTS -> {
                database.truncateCollection(target);
                var executor = new WriteExecutor(database, target);
                mutation.arguments().forEach(document -> executor.executeStatement(Mutation.Kind.INSERT, document));
            }
            case ADD_TO_COUNTER -> transaction.addToCounter(target, mutation.decodeArgument(0, Long.class));
            case INJECT_FAULT ->
                injectFault(mutation.decodeArgument(0, Long.class), mutation.decodeArgument(1, Fault.class));
            case CLEAR_FAULTS -> transaction.updateState(SourceState::withoutTimedFaults);
            case SET_BEHAVIOR ->
                transaction.updateState(state -> state.withBehavior(mutation.decodeArgument(0, SourceBehavior.class)));
        }
        return new BsonDocument();
    }

    private void injectFault(long faultId, Fault fault) {
        if (transaction.getState().recentFaultIds().contains(faultId)) {
            return;
        }
        if (fault instanceof Fault.DamageSentinel damage) {
            damageSentinel(damage.mode());
        } else if (fault instanceof Fault.CreateBackup) {
            // withFaultId below consumes this version, so no collection gets it as its ID.
            database.createBackup(transaction.getState().version() + 1);
        } else {
            if (fault instanceof Fault.RestoreBackup) {
                database.restoreBackup();
            } else if (fault instanceof Fault.SourceFailover) {
                recordFault(new Fault.CloseCursors(List.of(), 0));
            }
            recordFault(fault);
        }
        transaction.updateState(state -> state.withFaultId(faultId));
    }

    private void recordFault(Fault fault) {
        transaction.updateState(state ->
                state.withFault(fault, transaction.getCounter(Counters.COMMIT_INDEX), transaction.getTimeMillis()));
    }

    private void damageSentinel(Fault.SentinelDamage mode) {
        String namespace = new Namespace(databaseName, SentinelStore.COLLECTION).toString();
        Bytes sentinel = database.findDocument(namespace, SENTINEL_KEY);
        if (sentinel == null) {
            // A missing sentinel is damaged already, which is normal when faults overlap.
            return;
        }
        long counter = RawBson.wrapDocument(sentinel).get(SentinelStore.COUNTER_FIELD) instanceof BsonNumber number
                ? number.longValue()
                : 0;
        Bytes damaged = switch (mode) {
            case DELETE -> null;
            case DECREASE -> replaceCounter(sentinel, new BsonInt64(counter / 2));
            case WRONG_TYPE -> replaceCounter(sentinel, new BsonString(Long.toString(counter)));
            case HUGE -> replaceCounter(sentinel, new BsonInt64(1L << 40));
        };
        database.writeDocument(namespace, SENTINEL_KEY, sentinel, damaged);
    }

    private static Bytes replaceCounter(Bytes sentinel, BsonValue counter) {
        return RawDocuments.replaceFields(
                sentinel, Set.of(SentinelStore.COUNTER_FIELD), new BsonDocument(SentinelStore.COUNTER_FIELD, counter));
    }
}
