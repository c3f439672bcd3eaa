package io.sentinelsync.control;

import io.sentinelsync.core.ErrorCode;

/** Error and event codes of configuration, the admin API and migrations. */
public enum ServerError implements ErrorCode {
    /** The configuration is invalid. The message names the file and the key. */
    INVALID_CONFIG,
    /** The admin token is missing or wrong. */
    UNAUTHORIZED,
    /** The request would change something, and carries {@code admin.read_only_token}. */
    READ_ONLY_TOKEN,
    /** No such route, rule set, stream or verification. */
    NOT_FOUND,
    /** The node has not joined its cluster yet. Retry, or use another node. */
    NODE_STARTING,
    /** The admin port has too many requests in progress. Retry, or use another node. */
    ADMIN_OVERLOADED,
    /** The rule set changed concurrently, or its migration does not allow the request. */
    MIGRATION_CONFLICT,
    /** {@code cluster backup} made no backup. The message has the cause. */
    BACKUP_FAILED,
    /** Event: a node deleted the directory of {@code cluster backup}, because its disk is nearly full. */
    BACKUP_DELETED,
    /** Event: an operator ran {@code rules deploy}. */
    RULES_DEPLOYED,
    /** Event: an operator ran {@code rules confirm-restore}. */
    RESTORED_RULES_CONFIRMED,
    /**
     * Event: a deployment would remove most rows of a table or refuse connected users. See
     * docs/migration.md#held-deployments.
     */
    DEPLOYMENT_HELD,
    /** Event: the audiences or the required claim of a rule set changed. */
    TOKEN_POLICY_CHANGED,
    /** Event: an operator ran {@code rules delete}. */
    RULE_SET_DELETED,
    /** Event: an operator ran {@code rules migrate}. */
    MIGRATION_CHANGED,
    /** Event: a migration sealed or deleted the stream that has no users. */
    STREAM_RETIRED,
    /** Event: a stream that lost data is rebuilt from the source, and its clients download again. */
    STREAM_REBUILT,
    /** Event: an operator drained, activated or removed a node. */
    NODE_LIFECYCLE_CHANGED,
    /** Event: an unreachable node answers again, or a critical condition has ended. */
    CONDITION_CLEARED
}
