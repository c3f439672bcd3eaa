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
    UNREPORTED_CHANGE_IS_FOUND_ONLY_BY_CHECKS,
    DAMAGE_IS_CONFIRMED_BY_STALE_READ,
    HEAD_IS_READ_FROM_FOLLOWER,
    GATEWAY_IGNORES_HOLD,
    RECOVERY_IGNORES_CLOCK,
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
                || this == RULES_CHANGE_HAS_NO_SCOPE
                || this == RULES_CHANGE_KEEPS_BUCKET_NAMES
                || this == SPOOL_KEEPS_FIRST_RULES;
    }

    boolean needsUnreportedChanges() {
        return this == ANSWER_WITHOUT_CATALOG_CHECK
                || this == CHECK_IGNORES_REFERENCE_KEYS
                || this == UNREPORTED_CHANGE_IS_FOUND_ONLY_BY_CHECKS;
    }

    boolean needsClients() {
        return this == HEAD_IS_READ_FROM_FOLLOWER;
    }

    boolean needsSpools() {
        return compareTo(SPOOL_OMITS_EVENT) >= 0;
    }
}
