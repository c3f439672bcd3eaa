package io.sentinelsync.bench.workload;

/** The actions of {@code preload}, {@code events} and {@code faults}. */
public enum ActionKind implements FormatName {
    BULK_WRITE(Subject.LOAD),
    CHANGE_MEMBERSHIP(Subject.LOAD),
    DISCONNECT(Subject.TABLETS),
    SET_LINK(Subject.TABLETS),
    STOP_READING(Subject.TABLETS),
    EXPIRE_HISTORY(Subject.STREAMS),
    CUTOVER(Subject.STREAMS),
    STOP_STREAM(Subject.STREAMS),
    ROLLING_RESTART(Subject.NODES),
    CRASH(Subject.NODES),
    POWER_LOSS(Subject.NODES),
    DESTROY_NODE(Subject.NODES),
    RESTORE_OLD_DISK(Subject.NODES),
    TORN_LOG_TAIL(Subject.NODES),
    PAUSE(Subject.NODES),
    PARTITION(Subject.NODES),
    SLOW_DISK(Subject.NODES),
    CLOCK_OFFSET(Subject.NODES),
    SOURCE_FAILOVER(Subject.SOURCE),
    DROP_SOURCE_ACK(Subject.SOURCE),
    CLOSE_CURSORS(Subject.SOURCE),
    BLOCK_STREAM(Subject.SOURCE),
    INVALIDATE_STREAM(Subject.SOURCE),
    DAMAGE_SENTINEL(Subject.SOURCE);

    /** What an action acts on. Each shard runs LOAD and TABLETS actions; the coordinator runs the others. */
    public enum Subject {
        LOAD,
        TABLETS,
        STREAMS,
        NODES,
        SOURCE
    }

    private final Subject subject;

    ActionKind(Subject subject) {
        this.subject = subject;
    }

    public Subject getSubject() {
        return subject;
    }
}
