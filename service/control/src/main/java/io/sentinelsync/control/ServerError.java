package io.sentinelsync.control;

import io.sentinelsync.core.ErrorCode;

/** Error and event codes of configuration, the admin API and migrations. */
public enum ServerError implements ErrorCode {
    INVALID_CONFIG,
    UNAUTHORIZED,
    READ_ONLY_TOKEN,
    NOT_FOUND,
    NODE_STARTING,
    ADMIN_OVERLOADED,
    MIGRATION_CONFLICT,
    RULES_DEPLOYED,
    RESTORED_RULES_CONFIRMED,
    DEPLOYMENT_HELD,
    TOKEN_POLICY_CHANGED,
    RULE_SET_DELETED,
    MIGRATION_CHANGED,
    STREAM_RETIRED,
    STREAM_REBUILT,
    NODE_LIFECYCLE_CHANGED,
    CONDITION_CLEARED
}
