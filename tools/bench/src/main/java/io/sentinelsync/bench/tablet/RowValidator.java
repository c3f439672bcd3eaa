package io.sentinelsync.bench.tablet;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import io.sentinelsync.bench.check.ViolationException;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.core.Json;
import io.sentinelsync.simulator.DocumentGenerator;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** Compares a received row with the generated document: its columns, and the values that updates never change. */
final class RowValidator {
    private RowValidator() {}

    static void validateRow(Fleet fleet, BucketPositions.Bucket bucket, long documentKey, JsonNode row)
            throws IOException, ViolationException {
        StreamContent view = fleet.getView(bucket.getStream());
        int collection = Keys.getCollection(documentKey);
        List<String> fields = view.getFieldNames(collection);
        Set<String> columns = Sets.newHashSet(row.fieldNames());
        columns.remove("id");
        columns.removeAll(DocumentGenerator.STANDARD_FIELDS);
        int owner = Keys.getOwner(bucket.getOwnerKey());
        if (!columns.equals(Set.copyOf(fields))
                || row.path(DocumentGenerator.OWNER_FIELD).asInt(-1) != owner) {
            throw new ViolationException(
                    Invariant.SLICE_ISOLATION,
                    "Row %s has owner=%s and columns=%s; expected owner=%d and columns=%s."
                            .formatted(
                                    view.formatDocumentKey(documentKey),
                                    row.get(DocumentGenerator.OWNER_FIELD),
                                    columns,
                                    owner,
                                    fields));
        }
        BsonDocument document = fleet.getDocuments()
                .getGenerator(collection)
                .generateDocument(Keys.getDocumentId(documentKey), owner, 0);
        for (String field : fields) {
            if (!isExpectedValue(
                    requireNonNull(document.get(field)), row.path(field).asText())) {
                throw new ViolationException(
                        Invariant.WHOLE_CHECKPOINTS,
                        "Column %s of row %s differs from the source."
                                .formatted(field, view.formatDocumentKey(documentKey)));
            }
        }
    }

    private static boolean isExpectedValue(BsonValue expected, String actual) throws IOException {
        return switch (expected.getBsonType()) {
            case STRING -> expected.asString().getValue().equals(actual);
            case BINARY ->
                Base64.getEncoder()
                        .encodeToString(expected.asBinary().getData())
                        .equals(actual);
            case DOCUMENT, ARRAY ->
                Json.MAPPER
                        .readTree(new BsonDocument("value", expected).toJson())
                        .path("value")
                        .equals(Json.MAPPER.readTree(actual));
            default -> true;
        };
    }
}
