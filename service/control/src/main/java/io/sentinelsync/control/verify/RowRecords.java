package io.sentinelsync.control.verify;

import io.sentinelsync.core.Bytes;
import java.util.Map;
import java.util.function.BiConsumer;

/** What a {@link RowMatcher} knows about each row: one value for each tag. Implementations are thread-safe. */
interface RowRecords extends AutoCloseable {
    /** {@code tag} is from 0 to 127. No {@code identity} may be a prefix of another. */
    void putRecord(Bytes identity, int tag, Bytes value);

    /** Passes each row's identity and its values by tag. */
    void visitRows(BiConsumer<Bytes, Map<Integer, Bytes>> visitor);

    @Override
    void close();
}
