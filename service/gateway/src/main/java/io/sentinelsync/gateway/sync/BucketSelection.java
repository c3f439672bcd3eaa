package io.sentinelsync.gateway.sync;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.gateway.protocol.CheckpointLine;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.ResolvedBucket;
import io.sentinelsync.rules.ResolvedStream;
import io.sentinelsync.rules.Subscription;
import io.sentinelsync.storage.BucketSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds two versions of one session's bucket set: the one resolved from its rules and lookups, and the one last
 * announced to the client.
 */
final class BucketSelection {
    private final RequestContext context;
    /** Empty after the first announcement, on which the client deletes every bucket that is not listed. */
    private Map<String, Long> reportedPositions;

    private Map<String, ResumeMarker> reportedMarkers;
    private List<BucketState> lookups = List.of();
    private List<BucketCursor> cursors = List.of();
    private List<ResolvedStream> streams = List.of();
    /** Null while the resolution is incomplete. */
    private @Nullable StreamView resolvedView;

    private @Nullable BucketResolver lastResolver;
    private long resolvedCheckpointId;
    private long cursorBytes;
    private boolean wasResolutionLarge;
    private List<BucketCursor> announcedCursors = List.of();
    private @Nullable StreamId announcedStreamId;
    private boolean isResolutionAnnounced;
    /** The last checkpoint whose summaries the cursors have received, even if it needed no line. */
    private long comparedCheckpointId;

    BucketSelection(StreamRequest request) {
        context = request.context();
        reportedPositions = request.positions();
        reportedMarkers = ResumeMarker.findReportedMarkers(reportedPositions);
    }

    RequestContext getContext() {
        return context;
    }

    List<BucketState> getLookups() {
        return lookups;
    }

    /** Returns the resolved buckets in download order. */
    List<BucketCursor> getCursors() {
        return cursors;
    }

    boolean isResolved() {
        return resolvedView != null;
    }

    /** Returns whether a large resolution waits for lookups. They load in batches, each of which would repeat it in vain. */
    boolean isLoadingManyLookups(StreamView view) {
        return wasResolutionLarge
                && lookups.stream().anyMatch(lookup -> lookup.getView() == view && !lookup.isLoaded());
    }

    /** Returns whether resolving at {@code checkpointId} would give the current result. */
    boolean isResolvedAt(StreamView view, BucketResolver resolver, long checkpointId) {
        if (resolvedView != view || !resolver.equals(lastResolver)) {
            return false;
        }
        for (BucketState lookup : lookups) {
            BucketSummary summary = lookup.findSummary(checkpointId);
            if (summary == null || lookup.hasDroppedRows() || summary.lastOpId() > resolvedCheckpointId) {
                return checkpointId == resolvedCheckpointId;
            }
        }
        return true;
    }

    /** Returns whether each of {@link #getCursors} has its bucket's summary at {@code checkpointId}. */
    boolean hasSummariesAt(long checkpointId) {
        return isResolutionAnnounced && comparedCheckpointId == checkpointId;
    }

    /** Returns whether the last evaluation was too large for the actor's executor. */
    boolean isLarge() {
        return wasResolutionLarge;
    }

    /** Thread-safe, unlike the other methods. */
    BucketEvaluation evaluateRules(
            BucketResolver resolver, Function<String, @Nullable LookupRows> rowSource, boolean allowsLargeResolution) {
        return BucketEvaluation.evaluateRules(resolver, context, rowSource, allowsLargeResolution);
    }

    /**
     * Updates the subscriptions of {@code session} to an evaluation at {@code checkpointId}, or throws its failure.
     * Unless {@link #isResolved} afterwards, the previous data buckets stay subscribed.
     */
    void applyEvaluation(
            Session session, StreamView view, BucketResolver resolver, long checkpointId, BucketEvaluation evaluation) {
        resolvedView = null;
        wasResolutionLarge = evaluation.isAborted() || evaluation.workUnits() > BucketBudget.MAX_SMALL_WORK_UNITS;
        if (evaluation.failure() != null) {
            throw evaluation.failure();
        }
        BucketResolution resolution = evaluation.resolution();
        if (resolution == null) {
            return;
        }
        long bucketBytes =
                resolution.isComplete() ? MeteredLookups.estimateBucketBytes(resolution.buckets()) : cursorBytes;
        session.reserveMemory(bucketBytes + MeteredLookups.estimateLookupBytes(resolution.lookupBuckets()));
        cursorBytes = bucketBytes;
        Set<BucketState> previousBuckets = collectSubscribedBuckets();
        lookups = List.copyOf(Lists.transform(resolution.lookupBuckets(), name -> view.acquireBucket(name, session)));
        if (resolution.isComplete()) {
            cursors = createCursors(session, view, resolution.buckets());
            if (!streams.equals(resolution.streams())) {
                // Only a full checkpoint line carries the streams and their errors.
                announcedStreamId = null;
                streams = resolution.streams();
            }
            resolvedView = view;
            lastResolver = resolver;
            resolvedCheckpointId = checkpointId;
            isResolutionAnnounced = false;
        }
        if (session.isConfirmationDue()) {
            view.sendSubscriptions();
        }
        Sets.difference(previousBuckets, collectSubscribedBuckets())
                .forEach(bucket -> bucket.getView().releaseBucket(bucket, session));
        session.checkLookupMemory();
    }

    /**
     * Returns the line that announces a checkpoint, or null if nothing changed and {@code isRequired} is false.
     *
     * @param summaries one for each of {@link #getCursors}
     */
    @Nullable
    CheckpointLine announceCheckpoint(
            StreamId streamId, long checkpointId, List<BucketSummary> summaries, boolean isRequired) {
        boolean isFull = !streamId.equals(announcedStreamId);
        comparedCheckpointId = checkpointId;
        List<CheckpointLine.Bucket> updatedBuckets = new ArrayList<>(2);
        for (int index = 0; index < cursors.size(); index++) {
            BucketCursor cursor = cursors.get(index);
            if (isFull || cursor.differsFromAnnouncement(summaries.get(index))) {
                updatedBuckets.add(cursor.announceSummary(summaries.get(index)));
                ResumeMarker marker = cursor.getMarker();
                if (marker != null) {
                    updatedBuckets.add(marker.createAnnouncement(cursor.getPriority()));
                }
            }
        }
        List<String> removedBuckets = isResolutionAnnounced ? List.of() : listRemovedBuckets();
        // Storing even an unchanged reference in an old object makes the collector rescan that object's card.
        if (isFull || !isResolutionAnnounced) {
            announcedCursors = cursors;
            announcedStreamId = streamId;
            isResolutionAnnounced = true;
            reportedPositions = Map.of();
            reportedMarkers = Map.of();
        }
        if (!isFull && !isRequired && updatedBuckets.isEmpty() && removedBuckets.isEmpty()) {
            return null;
        }
        return new CheckpointLine(checkpointId, true, updatedBuckets, removedBuckets, isFull ? streams : null);
    }

    UserInspection.Request describeRequest() {
        Set<String> knownNames = streams.stream().map(ResolvedStream::name).collect(Collectors.toSet());
        return new UserInspection.Request(
                UserInspection.truncateText(context.claimsJson()),
                UserInspection.truncateText(context.connectionParametersJson()),
                joinTexts(context.subscriptions().stream()
                        .map(subscription -> subscription.stream() + " " + subscription.parametersJson())),
                joinTexts(context.subscriptions().stream()
                        .map(Subscription::stream)
                        .filter(name -> isResolved() && !knownNames.contains(name))
                        .distinct()));
    }

    private static String joinTexts(Stream<String> texts) {
        return UserInspection.truncateText(texts.collect(Collectors.joining(", ")));
    }

    void releaseBuckets(Session session) {
        collectSubscribedBuckets().forEach(bucket -> bucket.getView().releaseBucket(bucket, session));
    }

    private List<String> listRemovedBuckets() {
        Set<BucketCursor> retained = new HashSet<>(cursors);
        return announcedCursors.stream()
                .filter(cursor -> !retained.contains(cursor))
                .flatMap(cursor -> Stream.concat(
                        Stream.of(cursor.getClientName()),
                        Stream.ofNullable(cursor.getMarker()).map(ResumeMarker::getName)))
                .toList();
    }

    private List<BucketCursor> createCursors(Session session, StreamView view, List<ResolvedBucket> resolvedBuckets) {
        Map<String, BucketCursor> announcedByName = Maps.uniqueIndex(announcedCursors, BucketCursor::getClientName);
        List<BucketCursor> created = new ArrayList<>(resolvedBuckets.size());
        for (ResolvedBucket resolved : resolvedBuckets) {
            BucketState bucket = view.acquireBucket(resolved.name(), session);
            BucketCursor cursor = announcedByName.get(bucket.getClientName());
            if (cursor == null) {
                cursor = new BucketCursor(
                        bucket,
                        reportedPositions.getOrDefault(bucket.getClientName(), 0L),
                        reportedMarkers.get(bucket.getClientName()));
            }
            cursor.updateResolution(bucket, resolved);
            created.add(cursor);
        }

        return created;
    }

    private Set<BucketState> collectSubscribedBuckets() {
        Set<BucketState> buckets = new LinkedHashSet<>(lookups);
        cursors.forEach(cursor -> buckets.add(cursor.getBucket()));
        return buckets;
    }
}
