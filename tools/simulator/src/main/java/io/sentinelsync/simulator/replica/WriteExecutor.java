package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.BlockingStages;
import io.sentinelsync.simulator.query.CommandException;
import io.sentinelsync.simulator.query.DocumentStage;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.query.Stage;
import io.sentinelsync.simulator.query.Update;
import io.sentinelsync.simulator.query.Values;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Executes one write command on one collection. Each statement is atomic, also with {@code multi}. */
final class WriteExecutor {
    private final WriteTarget target;
    private final String namespace;
    private final BsonArray upsertedIds = new BsonArray();
    private int statementIndex;
    private int matchedCount;
    private int modifiedCount;

    WriteExecutor(WriteTarget target, String namespace) {
        this.target = target;
        this.namespace = namespace;
    }

    /** Executes an INSERT, UPDATE or DELETE and returns its reply. {@code applyPrepared} returns null for a statement that it has not applied. */
    BsonDocument executeStatements(
            Mutation mutation, Function<Bytes, StatementPreparer.@Nullable Result> applyPrepared) {
        var writeErrors = new BsonArray();
        for (;
                statementIndex < mutation.arguments().size() && (writeErrors.isEmpty() || !mutation.isOrdered());
                statementIndex++) {
            Bytes statement = mutation.arguments().get(statementIndex);
            try {
                StatementPreparer.Result prepared = applyPrepared.apply(statement);
                if (prepared == null) {
                    executeStatement(mutation.kind(), statement);
                } else {
                    matchedCount += prepared.matchedCount();
                    modifiedCount += prepared.modifiedCount();
                }
            } catch (RuntimeException e) {
                writeErrors.add(MutationExecutor.translateFailure(e).toWriteError(statementIndex));
            }
        }
        var reply = new BsonDocument("n", new BsonInt32(matchedCount));
        if (mutation.kind() == Mutation.Kind.UPDATE) {
            reply.put("nModified", new BsonInt32(modifiedCount));
        }
        if (!upsertedIds.isEmpty()) {
            reply.put("upserted", upsertedIds);
        }
        if (!writeErrors.isEmpty()) {
            reply.put("writeErrors", writeErrors);
        }
        return reply;
    }

    void executeStatement(Mutation.Kind kind, Bytes statement) {
        if (kind == Mutation.Kind.INSERT) {
            insertDocument(statement);
        } else if (kind == Mutation.Kind.UPDATE) {
            updateDocuments(RawDocuments.decodeDocument(statement));
        } else {
            deleteDocuments(RawDocuments.decodeDocument(statement));
        }
    }

    int getMatchedCount() {
        return matchedCount;
    }

    int getModifiedCount() {
        return modifiedCount;
    }

    BsonDocument findAndModify(BsonDocument command) {
        BsonDocument query = command.getDocument("query", new BsonDocument());
        DocumentStage projection =
                DocumentStage.parse(new Stage("$project", command.getDocument("fields", new BsonDocument())));
        Iterator<Bytes> matches = findMatches(query, command);
        Bytes previous = matches.hasNext() ? matches.next() : null;
        Bytes returned = previous;
        var outcome = new BsonDocument();
        if (Values.readFlag(command, "remove")) {
            if (previous != null) {
                replaceDocument(previous, null);
            }
        } else {
            var update = parseUpdate(command.get("update"));
            Bytes next = null;
            if (previous != null) {
                next = update.applyTo(previous);
                replaceDocument(previous, next);
            } else if (Values.readFlag(command, "upsert")) {
                next = upsertDocument(query, update);
                outcome.put("upserted", upsertedIds.get(0).asDocument().get(RawDocuments.ID_FIELD));
            }
            outcome.put("updatedExisting", BsonBoolean.valueOf(previous != null));
            returned = Values.readFlag(command, "new") ? next : previous;
        }
        return new BsonDocument("lastErrorObject", outcome.append("n", new BsonInt32(matchedCount)))
                .append(
                        "value",
                        returned == null
                                ? BsonNull.VALUE
                                : RawBson.wrapDocument(requireNonNull(projection.applyTo(returned))));
    }

    private void insertDocument(Bytes given) {
        Bytes document = RawDocuments.findElement(given, RawDocuments.ID_FIELD) != null
                ? given
                : RawDocuments.joinElements(List.of(
                        RawDocuments.encodeElement(RawDocuments.ID_FIELD, target.generateId()),
                        RawDocuments.getElements(given)));
        DocumentKey key = RawDocuments.readKey(document);
        if (target.findDocument(namespace, key) != null) {
            throw ServerCode.DUPLICATE_KEY.createError(
                    "E11000 duplicate key error collection: %s index: _id_ dup key: %s", namespace, key);
        }
        target.writeDocument(namespace, key, null, RawDocuments.checkSize(document));
        matchedCount++;
    }

    /** Reads the clock only if the update needs it, because a statement that reads it cannot be prepared. */
    private Update parseUpdate(@Nullable BsonValue specification) {
        boolean needsTime = specification instanceof BsonDocument operators && operators.containsKey("$currentDate");
        return new Update(specification, needsTime ? target.getTimeMillis() : 0);
    }

    private void updateDocuments(BsonDocument statement) {
        Update update = parseUpdate(statement.get("u"));
        BsonDocument query = statement.getDocument("q");
        List<Bytes> matches = collectMatches(findMatches(query, statement), Values.readFlag(statement, "multi"));
        if (matches.isEmpty() && Values.readFlag(statement, "upsert")) {
            upsertDocument(query, update);
        }
        List<Bytes> results = collectMatches(Iterators.transform(matches.iterator(), update::applyTo), true);
        for (int index = 0; index < matches.size(); index++) {
            replaceDocument(matches.get(index), results.get(index));
        }
    }

    private void deleteDocuments(BsonDocument statement) {
        boolean isMulti = statement.getNumber("limit").intValue() == 0;
        collectMatches(findMatches(statement.getDocument("q"), statement), isMulti)
                .forEach(match -> replaceDocument(match, null));
    }

    private Bytes upsertDocument(BsonDocument query, Update update) {
        Bytes document = update.createDocument(query, target.generateId());
        insertDocument(document);
        upsertedIds.add(RawDocuments.decodeFields(document, Set.of(RawDocuments.ID_FIELD))
                .append("index", new BsonInt32(statementIndex)));
        return document;
    }

    private void replaceDocument(Bytes previous, @Nullable Bytes next) {
        if (!previous.equals(next)) {
            target.writeDocument(namespace, RawDocuments.readKey(previous), previous, next);
            modifiedCount++;
        }
        matchedCount++;
    }

    private Iterator<Bytes> findMatches(BsonDocument query, BsonDocument options) {
        CommandException.checkOptionsSupported(options);
        Iterator<Bytes> matches = target.findDocuments(namespace, query);
        return options.isDocument("sort")
                ? BlockingStages.sortDocuments(matches, options.getDocument("sort"), 1)
                : matches;
    }

    private static List<Bytes> collectMatches(Iterator<Bytes> documents, boolean isMulti) {
        return BlockingStages.collectDocuments("write statement", isMulti ? documents : Iterators.limit(documents, 1));
    }
}
