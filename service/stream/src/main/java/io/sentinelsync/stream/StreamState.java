package io.sentinelsync.stream;

import com.fasterxml.jackson.annotation.JsonValue;
import io.sentinelsync.core.BinaryWriter;
import java.util.Locale;

/** What a stream is doing. It publishes checkpoints only while STREAMING. */
public enum StreamState {
    SNAPSHOTTING,
    STREAMING,
    RESNAPSHOTTING,
    STALLED,
    RETIRED;

    private static final StreamState[] VALUES = values();

    /** Writes the ordinal, so the declaration order is part of the log format. */
    @SuppressWarnings("EnumOrdinal")
    void writeTo(BinaryWriter writer) {
        writer.writeByte(ordinal());
    }

    static StreamState fromCode(int code) {
        return VALUES[code];
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
