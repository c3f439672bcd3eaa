package io.sentinelsync.simulator.query;

import com.google.common.base.CaseFormat;
import com.google.errorprone.annotations.FormatMethod;
import java.util.Arrays;

/** The MongoDB error codes that the simulator returns. */
public enum ServerCode {
    INTERNAL_ERROR(1),
    BAD_VALUE(2),
    FAILED_TO_PARSE(9),
    TYPE_MISMATCH(14),
    OVERFLOW(15),
    ILLEGAL_OPERATION(20),
    NAMESPACE_NOT_FOUND(26),
    PATH_NOT_VIABLE(28),
    CONFLICTING_UPDATE_OPERATORS(40),
    CURSOR_NOT_FOUND(43),
    NAMESPACE_EXISTS(48),
    MAX_TIME_MS_EXPIRED(50, "MaxTimeMSExpired"),
    COMMAND_NOT_FOUND(59),
    IMMUTABLE_FIELD(66),
    INVALID_OPTIONS(72),
    INVALID_NAMESPACE(73),
    SHUTDOWN_IN_PROGRESS(91),
    COMMAND_NOT_SUPPORTED(115),
    CAPPED_POSITION_LOST(136),
    EXCEEDED_MEMORY_LIMIT(146),
    QUERY_PLAN_KILLED(175),
    EXCEEDED_TIME_LIMIT(262),
    CHANGE_STREAM_FATAL_ERROR(280),
    BSON_OBJECT_TOO_LARGE(10334, "BSONObjectTooLarge"),
    DUPLICATE_KEY(11000),
    LOCATION40647(40647);

    private final int number;
    private final String codeName;

    ServerCode(int number) {
        this.number = number;
        this.codeName = CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name());
    }

    ServerCode(int number, String codeName) {
        this.number = number;
        this.codeName = codeName;
    }

    public int getNumber() {
        return number;
    }

    /** Returns the {@code codeName} of a reply. */
    static String formatName(int number) {
        return Arrays.stream(values())
                .filter(code -> code.number == number)
                .map(code -> code.codeName)
                .findFirst()
                .orElse("Location" + number);
    }

    @FormatMethod
    public CommandException createError(String format, Object... arguments) {
        return new CommandException(number, String.format(format, arguments));
    }
}
