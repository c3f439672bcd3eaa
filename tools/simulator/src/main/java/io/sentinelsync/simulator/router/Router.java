package io.sentinelsync.simulator.router;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SimulatorError;
import io.sentinelsync.simulator.changestream.EventTail;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.primary.PrimaryClient;
import io.sentinelsync.simulator.query.CommandException;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.replica.Mutation;
import io.sentinelsync.simulator.wire.Client;
import io.sentinelsync.simulator.wire.Command;
import io.sentinelsync.simulator.wire.Reply;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches the commands of a node's driver connections, and turns every failure into an error reply. */
public final class Router {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);

    private final LogHeadCache view;
    private final Executor workers;
    private final CursorRegistry cursors = new CursorRegistry();
    private final WriteCommands writes;
    private final ReadCommands reads;
    private final CatalogCommands catalog;

    /** Commands that block, such as a waiting {@code getMore}, each occupy a thread of {@code workers}. */
    public Router(
            PrimaryClient primary,
            LogHeadCache view,
            EventTail tail,
            Map<String, SeededDocuments> seededByName,
            Executor workers) {
        this.view = view;
        this.workers = workers;
        writes = new WriteCommands(primary, view);
        reads = new ReadCommands(primary, view, tail, seededByName, cursors);
        catalog = new CatalogCommands(view, cursors);
    }

    /** Neither blocks nor fails. */
    public CompletableFuture<Reply> executeCommand(Client client, Command command) {
        CompletableFuture<Reply> result;
        try {
            checkCommand(client, command);
            result = dispatchCommand(client, command);
        } catch (RuntimeException e) {
            result = CompletableFuture.failedFuture(e);
        }
        return result.handle((success, failure) -> {
            Reply reply = failure == null
                    ? success
                    : Reply.createFailure(translateFailure(ServiceException.unwrapFailure(failure)));
            boolean freezes = client.isService()
                    && !view.drawFaults(Fault.FreezeConnections.class).isEmpty();
            return freezes ? reply.withDelivery(Reply.Delivery.FREEZE_CONNECTION) : reply;
        });
    }

    private void checkCommand(Client client, Command command) {
        CommandException.checkOptionsSupported(command.body());
        if (command.getDocument("readConcern").containsKey("afterClusterTime")) {
            throw ServerCode.ILLEGAL_OPERATION.createError(
                    "readConcern.afterClusterTime is not supported. Disable the session's causal consistency.");
        }
        if (command.body().containsKey("autocommit")) {
            throw CommandException.createUnsupported("transaction option", "autocommit");
        }
        if (client.isService()) {
            for (Fault.FailCommands fault : view.drawFaults(Fault.FailCommands.class)) {
                if (fault.commands().contains(command.getName())) {
                    throw new CommandException(
                            fault.code(), "An injected fault failed the command " + command.getName() + ".");
                }
            }
        }
    }

    private CompletableFuture<Reply> dispatchCommand(Client client, Command command) {
        return switch (command.getName()) {
            case "insert" -> writes.executeWrite(client, command, Mutation.Kind.INSERT);
            case "update" -> writes.executeWrite(client, command, Mutation.Kind.UPDATE);
            case "delete" -> writes.executeWrite(client, command, Mutation.Kind.DELETE);
            case "findAndModify", "findandmodify" ->
                writes.executeWrite(client, command, Mutation.Kind.FIND_AND_MODIFY);
            case "create" -> writes.executeWrite(client, command, Mutation.Kind.CREATE);
            case "createIndexes" -> {
                // An index that is neither unique nor expiring changes no result, so it only creates the collection.
                command.body()
                        .getArray("indexes")
                        .forEach(index -> CommandException.checkOptionsSupported(index.asDocument()));
                yield writes.executeWrite(client, command, Mutation.Kind.CREATE);
            }
            case "drop" -> writes.executeWrite(client, command, Mutation.Kind.DROP);
            case "dropDatabase" -> writes.executeWrite(client, command, Mutation.Kind.DROP_DATABASE);
            case "renameCollection" -> writes.executeWrite(client, command, Mutation.Kind.RENAME);
            case "find" -> runBlocking(() -> reads.executeFind(client, command));
            case "aggregate" -> runBlocking(() -> reads.executeAggregate(command));
            case "count" -> runBlocking(() -> reads.executeCount(command));
            case "distinct" -> runBlocking(() -> reads.executeDistinct(command));
            case "getMore" -> runBlocking(() -> cursors.getMore(command));
            case "listCollections" -> runBlocking(() -> catalog.listCollections(command));
            case "listDatabases" -> runBlocking(catalog::listDatabases);
            default -> CompletableFuture.completedFuture(executeLocally(command));
        };
    }

    private Reply executeLocally(Command command) {
        return switch (command.getName()) {
            case "hello", "isMaster", "ismaster" -> catalog.describeServer();
            case "buildInfo", "buildinfo" -> catalog.describeBuild();
            case "listShards" -> throw CommandException.createUnsupported("command", "listShards");
            case "getShardMap" -> catalog.describeShards();
            case "listIndexes" -> catalog.listIndexes(command);
            case "killCursors" -> cursors.killCursors(command);
            case "ping", "endSessions" -> Reply.createSuccess(new BsonDocument());
            default ->
                throw ServerCode.COMMAND_NOT_FOUND.createError(
                        "The simulator does not support the command %s.", command.getName());
        };
    }

    private CompletableFuture<Reply> runBlocking(Supplier<Reply> action) {
        return CompletableFuture.supplyAsync(action, workers);
    }

    private static CommandException translateFailure(Throwable failure) {
        CommandException inputFailure = CommandException.fromInputFailure(failure);
        if (inputFailure != null) {
            return inputFailure;
        }
        if (failure instanceof ServiceException known) {
            boolean isDropped = ServiceException.hasCode(known, SimulatorError.SIMULATOR_COLLECTION_DROPPED);
            return (isDropped ? ServerCode.QUERY_PLAN_KILLED : ServerCode.SHUTDOWN_IN_PROGRESS)
                    .createError("%s", known.getMessage());
        }
        if (failure instanceof RejectedExecutionException) {
            return ServerCode.EXCEEDED_TIME_LIMIT.createError(
                    "The node is stopping or has too many concurrent reads. Retry later.");
        }
        LOG.error("A command failed unexpectedly.", failure);
        return ServerCode.INTERNAL_ERROR.createError("%s", failure);
    }
}
