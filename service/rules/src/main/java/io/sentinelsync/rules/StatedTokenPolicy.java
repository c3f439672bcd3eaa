package io.sentinelsync.rules;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that a rules file says it is written for. A value that the file omits is null.
 *
 * @param requiredClaim {@code NAME=VALUE}, or empty for none
 */
public record StatedTokenPolicy(
        @Nullable List<String> audiences, @Nullable String requiredClaim) {
    public static final StatedTokenPolicy OMITTED = new StatedTokenPolicy(null, null);
    public static final Pattern CLAIM_FORMAT = Pattern.compile("[^=]+=.+");
}
