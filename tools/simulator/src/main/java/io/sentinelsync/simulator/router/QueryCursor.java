package io.sentinelsync.simulator.router;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.wire.CursorBatch;
import io.sentinelsync.simulator.wire.ServerCursor;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A cursor over a finite result. */
final class QueryCursor implements ServerCursor {
    private final String namespace;
    private final PeekingIterator<Bytes> documents;
    private final @Nullable CollectionReader reader;

    /** {@code reader} produces {@code documents}, unless they come from the catalog. */
    QueryCursor(String namespace, Iterator<Bytes> documents, @Nullable CollectionReader reader) {
        this.namespace = namespace;
        this.documents = Iterators.peekingIterator(documents);
        this.reader = reader;
    }

    @Override
    public String getNamespace() {
        return namespace;
    }

    @Override
    public boolean fillBatch(CursorBatch batch, long maxWaitMillis) {
        while (documents.hasNext()
                && batch.hasCapacity(requireNonNull(documents.peek()).length())) {
            batch.addDocument(Bytes.EMPTY, requireNonNull(documents.next()));
        }
        if (reader != null) {
            reader.finishBatch();
        }
        return documents.hasNext();
    }
}
