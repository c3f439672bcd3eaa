package io.sentinelsync.bench.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** An enum constant that workload files and reports write in lower case. */
public interface FormatName {
    String name();

    @JsonValue
    default String getFormatName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
