package io.sentinelsync.control.verify;

import static java.util.Comparator.naturalOrder;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.replicator.index.IndexPage;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.replicator.protocol.OutdatedRejections;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.Source;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.Feeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a key range of the source with a stream. Storage is ordered by bucket, so the stream's rows come from its document
 * index. Blocking and interruptible.
 *
 * <p>A first comparison waits for nothing, so it also finds rows that are being written. Only if it finds any does a {@link
 * SourceComparison} read the range again, which must follow the stream's whole log for a few seconds.
 */
final class RangeComparison {
    /** Bounds the heap if documents have rows in many buckets. */
    private static final int MAX_EXPECTED_ROW_COUNT = 20_000;

    private static final int MAX_DESCRIPTION_LENGTH = 500;

    /** {@code description} is that of one row. {@code key} is null unless all differing rows belong to that document. */
    record Difference(String description, @Nullable DocumentKey key) {}

    private final Source source;
    private final Feeds feeds;
    private final Function<IndexPage.Request, CompletableFuture<IndexPage>> indexReader;
    private final StreamRecord stream;
    private final SyncRules rules;
    private final String collection;

    RangeComparison(
            Source source,
            Feeds feeds,
            Function<IndexPage.Request, CompletableFuture<IndexPage>> indexReader,
            StreamRecord stream,
            SyncRules rules,
            String collection) {
        this.source = source;
        this.feeds = feeds;
        this.indexReader = indexReader;
        this.stream = stream;
        this.rules = rules;
        this.collection = collection;
    }

    /** Describes a row in the range of {@code chunk} that differs although no write of it is in flight (I14). */
    Optional<Difference> findDifference(Chunk chunk) throws InterruptedException {
        DocumentKey start = chunk.coveredRange().start();
        while (start.compareTo(chunk.coveredRange().end()) < 0) {
            var range = new KeyRange(start, chunk.coveredRange().end());
            List<IndexPage> pages = readPages(range);
            if (pages.stream().anyMatch(page -> page.head().state() == StreamState.SNAPSHOTTING)) {
                // The stream serves nobody yet, and is reading the whole source.
                return Optional.empty();
            }
            var matcher = new RowMatcher(new MemoryRowRecords(identity -> true));
            start = addRows(matcher, range, chunk, pages, (rowKey, key) -> {});
            Set<Bytes> suspectedRows = new HashSet<>();
            matcher.compareRows((identity, description) -> suspectedRows.add(identity));
            if (!suspectedRows.isEmpty()) {
                List<String> differences = new ArrayList<>();
                Set<DocumentKey> keys = new HashSet<>();
                start = confirmDifferences(new KeyRange(range.start(), start), suspectedRows, differences, keys);
                if (!differences.isEmpty()) {
                    checkNoResnapshot(pages, readPages(range));
                    return Optional.of(new Difference(
                            Findings.replaceControlCharacters(
                                    Ascii.truncate(differences.get(0), MAX_DESCRIPTION_LENGTH, "...")),
                            keys.size() == 1 ? keys.iterator().next() : null));
                }
            }
        }
        return Optional.empty();
    }

    /** Compares a prefix of {@code range}, and returns its end. Adds the documents of the {@code differences} to {@code keys}. */
    private DocumentKey confirmDifferences(
            KeyRange range, Set<Bytes> suspectedRows, List<String> differences, Set<DocumentKey> keys)
            throws InterruptedException {
        var matcher = new RowMatcher(new MemoryRowRecords(suspectedRows::contains));
        try (var comparison = new SourceComparison(source, feeds, stream, matcher)) {
            // The higher limit leaves room for inserts since the first read.
            Chunk chunk = comparison.readCurrentChunk(collection, range, 2 * ScrubSchedule.CHUNK_DOCUMENT_COUNT);
            List<IndexPage> pages = readPages(chunk.coveredRange());
            comparison.checkCurrent(pages.stream().map(IndexPage::head).toList());
            Map<Bytes, DocumentKey> keysByRowKey = new HashMap<>();
            DocumentKey end = addRows(matcher, chunk.coveredRange(), chunk, pages, keysByRowKey::put);
            comparison.compareRows(differences::add);
            matcher.compareRows((identity, description) -> keys.add(keysByRowKey.get(RowMatcher.getRowKey(identity))));
            return end;
        }
    }

    /** A re-snapshot skips events, so a document that was dropped and loaded again meanwhile has no operation. */
    private void checkNoResnapshot(List<IndexPage> before, List<IndexPage> after) {
        if (!Lists.transform(before, IndexPage::resnapshotCount)
                .equals(Lists.transform(after, IndexPage::resnapshotCount))) {
            throw new ServiceException(
                    VerificationError.VERIFICATION_NOT_POSSIBLE,
                    "streamId=%s has started a re-snapshot during the comparison.".formatted(stream.id()));
        }
    }

    private List<IndexPage> readPages(KeyRange range) {
        return Futures.collectAll(stream.listShards().stream()
                        .map(shardId -> indexReader.apply(new IndexPage.Request(shardId, collection, range))))
                .join();
    }

    /** Adds the rows of the longest prefix of {@code range} that all pages and the limit of rows allow, and returns its end. {@code onRow} receives the key of each row and of its document. */
    private DocumentKey addRows(
            RowMatcher matcher,
            KeyRange range,
            Chunk chunk,
            List<IndexPage> pages,
            BiConsumer<Bytes, DocumentKey> onRow) {
        pages.forEach(page -> SourceComparison.checkComparable(stream, page.head()));
        if (stream.listRules().size() > 1) {
            throw new ServiceException(
                    VerificationError.VERIFICATION_NOT_POSSIBLE,
                    "The index of streamId=%s can still have rows of other rules.".formatted(stream.id()));
        }
        DocumentKey pagesEnd =
                pages.stream().map(IndexPage::end).min(naturalOrder()).orElseThrow();
        // The stream reads these documents again by itself.
        Set<DocumentKey> skippedKeys = pages.stream()
                .flatMap(page -> page.documents().stream())
                .filter(document -> OutdatedRejections.isOutdated(document.indexRecord()))
                .map(IndexPage.IndexedDocument::key)
                .collect(Collectors.toSet());
        var compared = new KeyRange(
                range.start(),
                addExpectedRows(matcher, new KeyRange(range.start(), pagesEnd), chunk, skippedKeys, onRow));
        pages.stream()
                .flatMap(page -> page.documents().stream())
                .filter(document -> compared.containsKey(document.key()) && !skippedKeys.contains(document.key()))
                .forEach(document -> Maps.filterKeys(
                                IndexRecords.decodeRows(document.indexRecord()), row -> rules.fillsBucket(row.bucket()))
                        .forEach((row, hash) -> {
                            matcher.addStoredRow(row.bucket(), row.rowKey(), hash);
                            onRow.accept(row.rowKey(), document.key());
                        }));
        return compared.end();
    }

    /** Returns the end of {@code range}, or the first key that exceeds the limit of rows. */
    private DocumentKey addExpectedRows(
            RowMatcher matcher,
            KeyRange range,
            Chunk chunk,
            Set<DocumentKey> skippedKeys,
            BiConsumer<Bytes, DocumentKey> onRow) {
        DocumentEvaluator evaluator = SourceComparison.createEvaluator(rules);
        int rowCount = 0;
        for (Chunk.ScannedDocument scanned : chunk.documents()) {
            if (!range.containsKey(scanned.key()) || skippedKeys.contains(scanned.key())) {
                continue;
            }
            if (rowCount >= MAX_EXPECTED_ROW_COUNT) {
                return scanned.key();
            }
            for (Row row : evaluator
                    .evaluateDocument(collection, scanned.key(), scanned.document())
                    .rows()) {
                matcher.addExpectedRow(row.bucket(), row.rowKey(), row.hash(), collection, scanned.key());
                onRow.accept(row.rowKey(), scanned.key());
                rowCount++;
            }
        }
        return range.end();
    }
}
