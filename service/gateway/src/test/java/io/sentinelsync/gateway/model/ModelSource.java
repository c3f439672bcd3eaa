package io.sentinelsync.gateway.model;

import com.google.common.collect.Maps;
import io.sentinelsync.stream.ObservedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A source as a list of writes and bumps. It also computes each user's expected rows, without the rules compiler. */
public final class ModelSource {
    public static final String RULES = """
            config:
              edition: 3
            streams:
              jobs:
                auto_subscribe: true
                priority: 1
                query: SELECT _id AS id, content FROM jobs WHERE owner = auth.user_id()
              shifts:
                auto_subscribe: true
                query: >-
                  SELECT _id AS id, content FROM shifts
                  WHERE owner IN (SELECT content FROM memberships WHERE owner = auth.user_id())
              notices:
                auto_subscribe: true
                query: SELECT _id AS id, content FROM notices
              archive:
                query: >-
                  SELECT _id AS id, content FROM archive
                  WHERE owner = auth.user_id() AND content = subscription.parameter('content')
              grid:
                query: >-
                  SELECT _id AS id FROM grid
                  WHERE owner IN subscription.parameter('owners') AND content IN subscription.parameter('contents')
            """;

    /** The rules of every odd revision. The shifts keep their buckets and only the resolver changes; the notices get others. */
    public static final String ALTERNATE_RULES = RULES.replace(
                    "IN (SELECT content FROM memberships WHERE owner = auth.user_id())", "= auth.user_id()")
            .replace("FROM notices", "FROM notices WHERE owner = auth.user_id()");

    sealed interface Event {}

    /** Every later checkpoint has the next revision of the rules. */
    record RulesChange() implements Event {}

    /** A null {@code content} deletes the document. */
    record Write(
            String collection,
            String id,
            String owner,
            @Nullable String content) implements Event {}

    record Bump(long checkpointId, List<ObservedRequest> requests) implements Event {}

    private final List<Event> events = new ArrayList<>();
    private long counter;

    public synchronized void writeDocument(String collection, String id, String owner, @Nullable String content) {
        events.add(new Write(collection, id, owner, content));
    }

    /** Appends a bump that carries the requests in {@code userKeysByNonce}, and returns its checkpoint ID. */
    public synchronized long bumpSentinel(Map<Long, Long> userKeysByNonce) {
        long checkpointId = ++counter << 16;
        events.add(new Bump(
                checkpointId,
                userKeysByNonce.entrySet().stream()
                        .map(request -> new ObservedRequest(request.getValue(), request.getKey(), checkpointId))
                        .toList()));
        return checkpointId;
    }

    public synchronized long getLastCheckpointId() {
        return counter << 16;
    }

    /** Makes the next bump's checkpoint counter at least {@code nextCounter}. */
    synchronized void skipCounters(long nextCounter) {
        counter = Math.max(counter, nextCounter - 1);
    }

    synchronized void recordRulesChange() {
        events.add(new RulesChange());
    }

    synchronized List<Event> readEvents(int fromIndex, int maxCount) {
        return List.copyOf(events.subList(fromIndex, (int) Math.min(events.size(), (long) fromIndex + maxCount)));
    }

    private List<Event> listEarlierEvents(long checkpointId) {
        return events.stream()
                .takeWhile(event -> !(event instanceof Bump bump && bump.checkpointId() == checkpointId))
                .toList();
    }

    public synchronized long getRevision(long checkpointId) {
        return listEarlierEvents(checkpointId).stream()
                .filter(RulesChange.class::isInstance)
                .count();
    }

    /** Returns the content by "table/id" of the default streams' rows for {@code userId} at a checkpoint. */
    public synchronized Map<String, String> computeExpectedRows(String userId, long checkpointId) {
        Map<String, Write> documents = new HashMap<>();
        boolean hasAlternateRules = getRevision(checkpointId) % 2 == 1;
        listEarlierEvents(checkpointId).forEach(event -> {
            if (event instanceof Write write) {
                documents.put(write.collection() + "/" + write.id(), write);
            }
        });
        documents.values().removeIf(write -> write.content() == null);
        List<String> crews = documents.values().stream()
                .filter(write -> write.collection().equals("memberships")
                        && write.owner().equals(userId))
                .map(Write::content)
                .toList();
        documents
                .values()
                .removeIf(write -> !switch (write.collection()) {
                    case "jobs" -> write.owner().equals(userId);
                    case "shifts" -> hasAlternateRules ? write.owner().equals(userId) : crews.contains(write.owner());
                    default ->
                        write.collection().equals("notices")
                                && (!hasAlternateRules || write.owner().equals(userId));
                });
        return new TreeMap<>(Maps.transformValues(documents, Write::content));
    }
}
