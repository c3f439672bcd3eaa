package io.sentinelsync.simulator.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Range;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Merges seeded documents with stored changes in key order, and filters them. Later pages see later writes. */
public final class DocumentScan extends AbstractIterator<Bytes> {
    private static final int MAX_RANGES_PER_PAGE = 512;

    /** Bounds a page by position, or a short query on a rarely changed collection would read changes far ahead. */
    private static final int MAX_ORDINALS_PER_PAGE = 4096;

    private final Filter filter;
    private final ImmutableRangeSet<DocumentKey> ranges;
    private final @Nullable SeededDocuments seeded;
    private final Function<List<Range<DocumentKey>>, OverlayPage> pageReader;
    private final LongConsumer onExamined;
    private final PeekingIterator<Long> ordinals;
    private final Deque<OverlayPage.Entry> entries = new ArrayDeque<>();
    private DocumentKey pageEndKey = DocumentKey.BEFORE_ALL;

    /** The ordinals of the scanned range that {@code onExamined} has not received. Empty for a scan of single keys. */
    private long unexaminedOrdinal;

    private long endOrdinal;

    /**
     * {@code onExamined} receives the size of the documents that a source with only the {@code _id} index would examine,
     * including the seeded ones that this scan skips without generating them. It may throw to end the scan.
     */
    public DocumentScan(
            Filter filter,
            ImmutableRangeSet<DocumentKey> ranges,
            @Nullable SeededDocuments seeded,
            Function<List<Range<DocumentKey>>, OverlayPage> pageReader,
            LongConsumer onExamined) {
        this.filter = filter;
        this.ranges = ranges;
        this.seeded = seeded;
        this.pageReader = pageReader;
        this.onExamined = onExamined;
        ordinals = Iterators.peekingIterator(
                seeded == null
                        ? Collections.<Long>emptyIterator()
                        : Iterators.concat(ranges.asRanges().stream()
                                .map(range -> seeded.listOrdinals(range, filter))
                                .iterator()));
        if (seeded != null && ranges.asRanges().size() == 1) {
            unexaminedOrdinal = seeded.findCeilingOrdinal(ranges.span().lowerEndpoint());
            endOrdinal = seeded.findCeilingOrdinal(ranges.span().upperEndpoint());
        }
    }

    @Override
    protected @Nullable Bytes computeNext() {
        for (Bytes document = readCandidate(); document != null; document = readCandidate()) {
            if (document.length() > 0 && filter.matchesDocument(document)) {
                return document;
            }
        }
        return endOfData();
    }

    private @Nullable Bytes readCandidate() {
        DocumentKey seededKey =
                ordinals.hasNext() ? SeededDocuments.createKey(requireNonNull(ordinals.peek())) : DocumentKey.AFTER_ALL;
        while (entries.isEmpty() && seededKey.compareTo(pageEndKey) >= 0) {
            if (pageEndKey.equals(DocumentKey.AFTER_ALL)) {
                reportSkipped(endOrdinal, endOrdinal);
                return null;
            }
            readPage();
        }
        int order =
                entries.isEmpty() ? -1 : seededKey.compareTo(entries.getFirst().key());
        if (order <= 0) {
            long ordinal = requireNonNull(ordinals.next());
            reportSkipped(ordinal, ordinal + 1);
            if (order < 0) {
                Bytes document = requireNonNull(seeded).generateDocument(ordinal);
                onExamined.accept(document.length());
                return document;
            }
        } else if (seeded != null && unexaminedOrdinal < endOrdinal) {
            DocumentKey key = entries.getFirst().key();
            reportSkipped(seeded.findCeilingOrdinal(key), seeded.findCeilingOrdinal(key.getSuccessor()));
        }
        OverlayPage.Entry entry = entries.removeFirst();
        onExamined.accept(entry.storedBytes());
        return entry.document();
    }

    /** Reports the unexamined ordinals below {@code skippedEndOrdinal}, and continues at {@code nextOrdinal}. */
    private void reportSkipped(long skippedEndOrdinal, long nextOrdinal) {
        long skippedCount = Math.min(skippedEndOrdinal, endOrdinal) - unexaminedOrdinal;
        unexaminedOrdinal = nextOrdinal;
        if (skippedCount > 0) {
            onExamined.accept(skippedCount * requireNonNull(seeded).getMeanSizeBytes());
        }
    }

    private void readPage() {
        DocumentKey limitKey = ordinals.hasNext() && ranges.asRanges().size() == 1
                ? SeededDocuments.createKey(requireNonNull(ordinals.peek()) + MAX_ORDINALS_PER_PAGE)
                : DocumentKey.AFTER_ALL;
        List<Range<DocumentKey>> pageRanges =
                ranges.subRangeSet(Range.closedOpen(pageEndKey, limitKey)).asRanges().stream()
                        .limit(MAX_RANGES_PER_PAGE)
                        .toList();
        OverlayPage page = pageRanges.isEmpty() ? new OverlayPage(List.of(), limitKey) : pageReader.apply(pageRanges);
        entries.addAll(page.entries());
        pageEndKey = page.endKey();
    }
}
