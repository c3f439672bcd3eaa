package io.sentinelsync.bench.fleet;

import io.sentinelsync.bench.workload.OwnerScope;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a server's name for a bucket of the generated rules says: it contains the sync stream's name and ends with the
 * owner in a JSON array.
 *
 * @param prefix the text before the array, which all buckets of one stream and scope share
 */
public record BucketName(String prefix, int stream, long ownerKey) {
    private static final Pattern PATTERN =
            Pattern.compile("(.*?s(\\d{1,3})_(own|crew|region|global)[^\\[]*)\\[(\\d{0,9})]");

    static String formatSyncStreamName(int stream, OwnerScope scope) {
        return "s" + stream + "_" + scope.getFormatName();
    }

    public static Optional<BucketName> parse(String name) {
        Matcher matcher = PATTERN.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        OwnerScope scope = OwnerScope.valueOf(matcher.group(3).toUpperCase(Locale.ROOT));
        int owner = matcher.group(4).isEmpty() ? 0 : Integer.parseInt(matcher.group(4));
        return Optional.of(new BucketName(
                matcher.group(1), Integer.parseInt(matcher.group(2)), Keys.createOwnerKey(scope, owner)));
    }

    @Override
    public String toString() {
        return prefix + (Keys.getScope(ownerKey) == OwnerScope.GLOBAL ? "[]" : "[" + Keys.getOwner(ownerKey) + "]");
    }
}
