package io.sentinelsync.rules.explain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The buckets of a request and, optionally, why one document is or is not in them. */
public record Explanation(
        List<Bucket> buckets,
        List<Lookup> lookups,
        List<String> errors,
        @Nullable Document document) {
    /** A bucket of the request, and the streams or bucket definitions that grant it. */
    public record Bucket(String name, int priority, List<String> rules) {}

    /** A lookup bucket that was consulted. Each of {@code rows} is a JSON array of the values that one row yields. */
    public record Lookup(String name, int line, List<String> rows) {}

    /** {@code reason} summarizes {@code queries}, which has an element for each alternative of each query. */
    public record Document(boolean isVisible, String reason, List<Query> queries) {}

    /** The result of one alternative of a query for the document. */
    public record Query(String rule, int line, Verdict verdict, String detail) {}

    /** The first stage at which a query excludes the document, or {@code VISIBLE}. */
    public enum Verdict {
        FILTERED_OUT,
        NO_BUCKET,
        NOT_SUBSCRIBED,
        OTHER_BUCKET,
        VISIBLE
    }
}
