package io.sentinelsync.source.mongo;

import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads sentinel events, and reopens its cursor after the last one when the source fails transiently. */
final class ReopeningReader implements AutoCloseable {
    final List<Long> counters = new ArrayList<>();
    final List<String> failures = new ArrayList<>();

    private final Function<@Nullable ResumeToken, ChangeCursor> opener;
    private @Nullable ResumeToken token;
    private @Nullable ChangeCursor cursor;

    ReopeningReader(@Nullable ResumeToken token, Function<@Nullable ResumeToken, ChangeCursor> opener) {
        this.token = token;
        this.opener = opener;
    }

    /** Fetches once, and returns the counter of the last sentinel event so far, or 0. */
    long fetchCounter() {
        try {
            cursor = cursor == null ? opener.apply(token) : cursor;
            for (ChangeEvent event : cursor.fetchBatch()) {
                if (event instanceof SentinelChange change) {
                    token = change.token();
                    counters.add(RawBson.wrapDocument(change.document())
                            .getInt64("counter")
                            .getValue());
                }
            }
        } catch (SourceException e) {
            close();
            if (e.getKind() != SourceException.Kind.TRANSIENT) {
                throw e;
            }
            failures.add(e.getMessage());
        }
        return counters.isEmpty() ? 0 : counters.get(counters.size() - 1);
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }
}
