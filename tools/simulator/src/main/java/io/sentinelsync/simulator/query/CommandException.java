package io.sentinelsync.simulator.query;

import com.google.common.collect.ImmutableSet;
import io.sentinelsync.source.SourceException;
import java.util.NoSuchElementException;
import org.bson.BSONException;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/** A failure that a driver receives as an error reply. As on Azure, replies have no error labels. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final ImmutableSet<String> UNSUPPORTED_OPTIONS = ImmutableSet.of(
            "arrayFilters",
            "capped",
            "collation",
            "explain",
            "expireAfterSeconds",
            "let",
            "max",
            "min",
            "returnKey",
            "showExpandedEvents",
            "startTransaction",
            "tailable",
            "timeseries",
            "unique",
            "validator",
            "viewOn");

    private final int code;

    public CommandException(int code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    public static CommandException createUnsupported(String feature, String name) {
        return ServerCode.COMMAND_NOT_SUPPORTED.createError("The simulator does not support the %s %s.", feature, name);
    }

    /** Rejects the options that would change a command's result if they were ignored. */
    public static void checkOptionsSupported(BsonDocument options) {
        options.forEach((name, value) -> {
            if (UNSUPPORTED_OPTIONS.contains(name) && Values.isTruthy(value)) {
                throw createUnsupported("option", name);
            }
        });
    }

    /** Returns {@code failure} as an error reply if the client's input caused it, otherwise null. */
    public static @Nullable CommandException fromInputFailure(Throwable failure) {
        if (failure instanceof CommandException known) {
            return known;
        }
        boolean isMalformed = failure instanceof BSONException
                || failure instanceof SourceException
                || failure instanceof IllegalArgumentException
                || failure instanceof NoSuchElementException;
        return isMalformed
                ? ServerCode.FAILED_TO_PARSE.createError("Invalid command: %s", String.valueOf(failure.getMessage()))
                : null;
    }

    public int getCode() {
        return code;
    }

    public BsonDocument toReply() {
        return describeFailure()
                .append("codeName", new BsonString(ServerCode.formatName(code)))
                .append("ok", new BsonDouble(0));
    }

    public BsonDocument toWriteError(int statementIndex) {
        return describeFailure().append("index", new BsonInt32(statementIndex));
    }

    private BsonDocument describeFailure() {
        return new BsonDocument("code", new BsonInt32(code))
                .append("errmsg", new BsonString(String.valueOf(getMessage())));
    }
}
