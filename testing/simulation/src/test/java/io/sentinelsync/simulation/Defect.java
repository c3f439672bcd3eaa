package io.sentinelsync.simulation;

/** Faults in the service itself, introduced around the production classes to show that the checker finds them. */
enum Defect {
    NONE,
    REQUEST_JOINS_BUMP_IN_FLIGHT,
    ANSWER_ON_ACKNOWLEDGEMENT,
    ANSWER_WITHOUT_CATALOG_CHECK,
    CHECK_IGNORES_REFERENCE_KEYS,
    ROUND_IS_NOT_ORDERED,
    ROUND_SURVIVES_RECONNECTION,
    UNSOUND_EXPECTATION_IS_ACCEPTED,
    /** A round reads the source as of the start of the previous one, so no check follows the bump between them. */
    CHECK_PRECEDES_BUMP,
    /** A report names the bump before its own, even if that was not acknowledged before the round started. */
    REPORT_NAMES_BUMP_DURING_ROUND,
    DAMAGE_IS_CONFIRMED_BY_STALE_READ,
    HEAD_IS_READ_FROM_FOLLOWER,
    GATEWAY_IGNORES_HOLD,
    RECOVERY_IGNORES_CLOCK,
    COMMON_CHECKPOINT_IS_MINIMUM,
    COMMON_CHECKPOINT_IGNORES_NONCE,
    COMMON_CHECKPOINT_IGNORES_REVISION,
    FIRST_SHARD_ANSWERS_ALONE,
    RETAINED_CHECKPOINT_IS_NOT_COMMON,
    RECOVERY_KEEPS_EARLIER_RECORDS,
    RECOVERY_IGNORES_SIBLING_SCAN,
    RECOVERY_IGNORES_SIBLING_CHECKPOINT,
    TOKEN_SAVED_BEFORE_EVENTS,
    EVENT_APPLIED_TWICE,
    MISSING_REMOVE,
    SCOPE_NAMES_OTHER_COLLECTION,
    COMPARISON_IGNORES_HASHES,
    WORKER_HIDES_STALE_READ,
    WORKER_USES_RULES_OF_FIRST_STREAM,
    WORKER_REUSES_EARLIER_READ,
    WORKER_KEEPS_FIRST_RULES,
    RULES_CHANGE_HAS_NO_SCOPE,
    /** The scan for staged rules is complete without a read. */
    STAGED_SCAN_HAS_NO_RANGES,
    RULES_CHANGE_KEEPS_BUCKET_NAMES,
    SPOOL_OMITS_EVENT,
    SPOOL_KEEPS_FIRST_RULES,
    SPOOL_CLAIMS_WIDER_COVERAGE,
    CHANGEOVER_IS_NOT_VERIFIED,
    REOPEN_IS_NOT_REPORTED;

    boolean changesEntries() {
        return this == TOKEN_SAVED_BEFORE_EVENTS || this == MISSING_REMOVE;
    }

    boolean needsRulesChanges() {
        return this == WORKER_KEEPS_FIRST_RULES
                || this == COMMON_CHECKPOINT_IGNORES_REVISION
                || this == RULES_CHANGE_HAS_NO_SCOPE
                || this == RULES_CHANGE_KEEPS_BUCKET_NAMES
                || this == SPOOL_KEEPS_FIRST_RULES;
    }

    boolean needsUnreportedChanges() {
        return this == ANSWER_WITHOUT_CATALOG_CHECK
                || this == CHECK_IGNORES_REFERENCE_KEYS
                || this == CHECK_PRECEDES_BUMP;
    }

    boolean needsClients() {
        return this == HEAD_IS_READ_FROM_FOLLOWER;
    }

    boolean needsShards() {
        return this == COMMON_CHECKPOINT_IGNORES_REVISION || this == RETAINED_CHECKPOINT_IS_NOT_COMMON;
    }

    boolean needsSpools() {
        return compareTo(SPOOL_OMITS_EVENT) >= 0;
    }
}
