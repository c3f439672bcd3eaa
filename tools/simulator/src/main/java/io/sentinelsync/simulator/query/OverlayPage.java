package io.sentinelsync.simulator.query;

import com.google.common.collect.Range;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The stored changes of a collection in some key ranges. They take precedence over its seeded documents.
 *
 * @param endKey the page has every entry of the requested ranges below this key
 */
public record OverlayPage(List<Entry> entries, DocumentKey endKey) {
    /** An empty {@code document} is deleted if {@code storedBytes} is 0, and otherwise does not match the scan's filter. */
    public record Entry(DocumentKey key, Bytes document, int storedBytes) {
        public Entry(DocumentKey key, Bytes document) {
            this(key, document, document.length());
        }

        public Entry withoutDocument() {
            return new Entry(key, Bytes.EMPTY, storedBytes);
        }
    }

    /** Reads page after page over all keys. */
    public static void visitAllEntries(
            Function<List<Range<DocumentKey>>, OverlayPage> pageReader, Consumer<Entry> visitor) {
        for (DocumentKey startKey = DocumentKey.BEFORE_ALL; !startKey.equals(DocumentKey.AFTER_ALL); ) {
            OverlayPage page = pageReader.apply(List.of(Range.closedOpen(startKey, DocumentKey.AFTER_ALL)));
            page.entries().forEach(visitor);
            startKey = page.endKey();
        }
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeList(
                entries,
                (entry, output) -> output.writeBytes(entry.key().bytes())
                        .writeBytes(entry.document())
                        .writeVarLong(entry.storedBytes()));
        endKey.writeTo(writer);
    }

    public static OverlayPage readFrom(BinaryReader reader) {
        return new OverlayPage(
                reader.readList(
                        input -> new Entry(DocumentKey.readFrom(input), input.readBytes(), (int) input.readVarLong())),
                DocumentKey.readFrom(reader));
    }
}
