package io.sentinelsync.source.mongo;

import com.google.common.collect.ImmutableList;
import io.sentinelsync.core.Json;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** The privileges of the source's user. */
final class SourcePrivileges {
    /** A privilege that a sharded source needs. {@code resource} is JSON. */
    private record Privilege(String roleSuffix, String action, String resource, String purpose) {}

    private static final ImmutableList<Privilege> SHARDED_PRIVILEGES = ImmutableList.of(
            new Privilege(
                    "appendOplogNote",
                    "appendOplogNote",
                    "{cluster: true}",
                    "order the sentinel after the writes of all source shards"),
            new Privilege("find", "find", "{db: \"config\", collection: \"shards\"}", "list the source shards"),
            new Privilege("inprog", "inprog", "{cluster: true}", "find the end of a transaction"),
            new Privilege(
                    "changeStream",
                    "changeStream",
                    "{db: \"\", collection: \"\"}",
                    "find the first write of a transaction"),
            new Privilege("findAny", "find", "{db: \"\", collection: \"\"}", "find the first write of a transaction"),
            new Privilege(
                    "findShardKeys",
                    "find",
                    "{db: \"config\", collection: \"collections\"}",
                    "detect a duplicate _id"));

    private final BsonDocument authInfo;

    SourcePrivileges(PinnedSession session) {
        authInfo = session.runCommand(BsonDocument.parse("{connectionStatus: 1, showPrivileges: true}"))
                .getDocument("authInfo");
    }

    /** The session must have run a command that needs a user if the server has access control. */
    boolean allowsAction(String action, String database, String collection) {
        return allowsAction(
                action,
                new BsonDocument("db", new BsonString(database)).append("collection", new BsonString(collection)));
    }

    boolean allowsClusterAction(String action) {
        return allowsAction(action, BsonDocument.parse("{cluster: true}"));
    }

    /** Returns an error for each privilege that a sharded source needs and the user lacks. */
    List<Finding> checkShardedPrivileges() {
        return SHARDED_PRIVILEGES.stream()
                .filter(privilege -> !allowsAction(privilege.action(), BsonDocument.parse(privilege.resource())))
                .map(privilege -> new Finding(
                        "permissions",
                        Finding.Severity.ERROR,
                        "The user lacks the action %s on %s, which the service needs to %s."
                                .formatted(privilege.action(), privilege.resource(), privilege.purpose()),
                        describeGrant(privilege)))
                .toList();
    }

    /** Without one of them, a cursor would open and then deliver nothing. */
    void requireShardedPrivileges() {
        List<Finding> missing = checkShardedPrivileges();
        if (!missing.isEmpty()) {
            throw new SourceException(
                    SourceError.SOURCE_ACCESS_DENIED,
                    missing.get(0).message(),
                    missing.get(0).remedy());
        }
    }

    /** Replaces the remedy if {@code error} is the denial of a command of a round. */
    static SourceException translateDenial(SourceException error) {
        return DriverErrors.hasServerCode(error, DriverErrors.UNAUTHORIZED)
                ? new SourceException(
                        SourceError.SOURCE_ACCESS_DENIED,
                        error.toFinding("permissions").message(),
                        "run `doctor`, which names the privileges that a sharded source needs and the commands that grant them.",
                        error.getCause())
                : error;
    }

    /** Throws with the remedy if {@code error} is the denial of a command that reads {@code otherDatabases}. */
    static void throwIfOtherDatabasesDenied(SourceException error, Set<String> otherDatabases) {
        if (DriverErrors.hasServerCode(error, DriverErrors.UNAUTHORIZED)) {
            throw new SourceException(
                    SourceError.SOURCE_ACCESS_DENIED,
                    "Rules that read databases=%s need one change stream of the whole deployment. %s"
                            .formatted(
                                    otherDatabases,
                                    error.toFinding("permissions").message()),
                    "in the user's database, run db.grantRolesToUser(USER, [{role: \"readAnyDatabase\", db: \"admin\"}]). A mongos can take 30 s to apply that.",
                    error.getCause());
        }
    }

    private String describeGrant(Privilege privilege) {
        BsonDocument user = authInfo.getArray("authenticatedUsers").get(0).asDocument();
        return ("through mongos, run db.adminCommand({createRole: \"%1$s\", roles: [], privileges: [{resource: %2$s, actions: [\"%3$s\"]}]})"
                        + " and then db.getSiblingDB(%4$s).runCommand({grantRolesToUser: %5$s, roles: [{role: \"%1$s\", db: \"admin\"}]}).")
                .formatted(
                        "sentinelSync_" + privilege.roleSuffix(),
                        privilege.resource(),
                        privilege.action(),
                        quoteText(user.getString("db")),
                        quoteText(user.getString("user")));
    }

    private static String quoteText(BsonString text) {
        return Json.MAPPER.getNodeFactory().textNode(text.getValue()).toString();
    }

    private boolean allowsAction(String action, BsonDocument resource) {
        // A server that has accepted a command from a connection without a user has no access control.
        return authInfo.getArray("authenticatedUsers").isEmpty()
                || authInfo.getArray("authenticatedUserPrivileges").stream()
                        .map(BsonValue::asDocument)
                        .filter(privilege -> privilege.getArray("actions").contains(new BsonString(action))
                                || privilege.getArray("actions").contains(new BsonString("anyAction")))
                        .anyMatch(privilege -> coversResource(privilege.getDocument("resource"), resource));
    }

    /** An empty name in {@code granted} stands for every name, except for the database {@code config}. */
    private static boolean coversResource(BsonDocument granted, BsonDocument required) {
        return granted.containsKey("anyResource")
                || required.entrySet().stream()
                        .allMatch(field -> field.getValue().equals(granted.get(field.getKey()))
                                || (new BsonString("").equals(granted.get(field.getKey()))
                                        && !(field.getKey().equals("db")
                                                && field.getValue().equals(new BsonString("config")))));
    }
}
