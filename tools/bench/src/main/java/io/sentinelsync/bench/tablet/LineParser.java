package io.sentinelsync.bench.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.bench.check.ViolationException;
import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.tablet.BucketPositions.Announcement;
import io.sentinelsync.bench.tablet.BucketPositions.Bucket;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Applies NDJSON stream lines to a tablet's buckets. Only a sample of the rows is decoded. */
record LineParser(Fleet fleet, BucketPositions store) {
    private static final JsonFactory JSON = new JsonFactory();
    private static final byte[] VERSION_KEY = "\\\"version\\\":".getBytes(UTF_8);
    private static final int ROWS_PER_VALIDATION = 32;
    private static final int DEFAULT_PRIORITY = 3;
    /** The SDKs reconnect when a token has at most this many seconds left. */
    private static final int TOKEN_RENEWAL_SECONDS = 30;

    /** What the connection must do after a line. */
    enum Effect {
        NONE,
        COMPLETE_CHECKPOINT,
        COMPLETE_PARTIAL_CHECKPOINT,
        RECONNECT
    }

    private static final class ParsedOperation {
        long opId;
        String kind = "";
        String table = "";
        long id = -1;
        int checksum;
        int version = Documents.ABSENT_VERSION;
        int rowSize;

        @Nullable
        String sampledRow;
    }

    Effect parseLine(byte[] line) throws ViolationException {
        try (JsonParser parser = JSON.createParser(line)) {
            String type = parser.nextToken() == null ? null : parser.nextFieldName();
            parser.nextToken();
            switch (String.valueOf(type)) {
                case "checkpoint" -> parseCheckpoint(parser, null);
                case "checkpoint_diff" -> parseCheckpoint(parser, new ArrayList<>());
                case "data" -> parseData(parser, line);
                case "checkpoint_complete" -> {
                    return Effect.COMPLETE_CHECKPOINT;
                }
                case "token_expires_in" -> {
                    return parser.getIntValue() <= TOKEN_RENEWAL_SECONDS ? Effect.RECONNECT : Effect.NONE;
                }
                case "partial_checkpoint_complete" -> {
                    parsePartialCheckpoint(parser);
                    return Effect.COMPLETE_PARTIAL_CHECKPOINT;
                }
                default -> {}
            }
            return Effect.NONE;
        } catch (IOException | NumberFormatException e) {
            throw new ViolationException(
                    Invariant.WHOLE_CHECKPOINTS,
                    "Malformed line (%s): %s"
                            .formatted(e.getMessage(), new String(line, 0, Math.min(line.length, 300), UTF_8)));
        }
    }

    private boolean allowsPartialCheckpoints() {
        return fleet.getViews().stream().anyMatch(view -> view.getSpec().hasPartialCheckpoints());
    }

    private void parsePartialCheckpoint(JsonParser parser) throws IOException, ViolationException {
        if (!allowsPartialCheckpoints()) {
            throw new ViolationException(
                    Invariant.WHOLE_CHECKPOINTS,
                    "The server completed part of checkpointId=%d.".formatted(store.getCheckpointId()));
        }
        JsonNode line = Json.MAPPER.readTree(parser);
        int priority = line.path("priority").asInt();
        if (priority < 1) {
            throw new ViolationException(
                    Invariant.NO_EARLY_ANSWER,
                    "An SDK would apply a partial checkpoint of priority=%d over unconfirmed edits."
                            .formatted(priority));
        }
        store.setPartialPriority(priority);
    }

    private void parseCheckpoint(JsonParser parser, @Nullable List<String> removedNames)
            throws IOException, ViolationException {
        long lastOpId = 0;
        long writeCheckpoint = 0;
        Map<String, Announcement> announcements = new LinkedHashMap<>();
        for (String field = readField(parser); field != null; field = readField(parser)) {
            switch (field) {
                case "last_op_id" -> lastOpId = Long.parseLong(parser.getText());
                case "write_checkpoint" -> writeCheckpoint = Long.parseLong(parser.getValueAsString("0"));
                case "buckets", "updated_buckets" -> {
                    while (parser.nextToken() == JsonToken.START_OBJECT) {
                        parseAnnouncement(parser, announcements);
                    }
                }
                case "removed_buckets" -> {
                    while (removedNames != null && parser.nextToken() == JsonToken.VALUE_STRING) {
                        removedNames.add(parser.getText());
                    }
                }
                default -> parser.skipChildren();
            }
        }
        for (String name : announcements.keySet()) {
            if (name.contains("#~rules-") && !allowsPartialCheckpoints()) {
                throw new ViolationException(
                        Invariant.SLICE_ISOLATION,
                        "checkpointId=%d lists the marker %s, but no rule set has partial checkpoints."
                                .formatted(lastOpId, name));
            }
        }
        store.startCheckpoint(lastOpId, writeCheckpoint, announcements, removedNames);
    }

    private static void parseAnnouncement(JsonParser parser, Map<String, Announcement> announcements)
            throws IOException {
        String name = "";
        int checksum = 0;
        int priority = DEFAULT_PRIORITY;
        for (String field = readField(parser); field != null; field = readField(parser)) {
            switch (field) {
                case "bucket" -> name = parser.getText();
                case "priority" -> priority = parser.getIntValue();
                case "checksum" -> checksum = (int) parser.getLongValue();
                default -> parser.skipChildren();
            }
        }
        announcements.put(name, new Announcement(checksum, priority));
    }

    private void parseData(JsonParser parser, byte[] line) throws IOException, ViolationException {
        String name = "";
        List<ParsedOperation> operations = new ArrayList<>();
        for (String field = readField(parser); field != null; field = readField(parser)) {
            switch (field) {
                case "bucket" -> name = parser.getText();
                case "data" -> {
                    while (parser.nextToken() == JsonToken.START_OBJECT) {
                        operations.add(parseOperation(parser, line));
                    }
                }
                default -> parser.skipChildren();
            }
        }
        Bucket bucket = store.getBucket(name);
        for (ParsedOperation operation : operations) {
            if (bucket.isMarker() && !operation.kind.equals("MOVE")) {
                throw new ViolationException(
                        Invariant.SLICE_ISOLATION,
                        "The marker %s received op=%s; expected MOVE.".formatted(name, operation.kind));
            }
            applyOperation(bucket, operation);
        }
    }

    private static ParsedOperation parseOperation(JsonParser parser, byte[] line) throws IOException {
        var operation = new ParsedOperation();
        int rowOffset = 0;
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            if (rowOffset > 0 && operation.rowSize == 0) {
                operation.rowSize = getTokenOffset(parser) - rowOffset;
            }
            String field = parser.currentName();
            if (parser.nextToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            switch (field) {
                case "op_id" -> operation.opId = Long.parseLong(parser.getText());
                case "op" -> operation.kind = parser.getText();
                case "object_type" -> operation.table = parser.getText();
                case "object_id" -> operation.id = Long.parseLong(parser.getText());
                case "checksum" -> operation.checksum = (int) parser.getLongValue();
                case "data" -> {
                    rowOffset = getTokenOffset(parser);
                    operation.version = findVersion(line, rowOffset);
                    if (ThreadLocalRandom.current().nextInt(ROWS_PER_VALIDATION) == 0) {
                        operation.sampledRow = parser.getText();
                    }
                }
                default -> parser.skipChildren();
            }
        }
        if (rowOffset > 0 && operation.rowSize == 0) {
            operation.rowSize = getTokenOffset(parser) - rowOffset;
        }
        return operation;
    }

    private static int getTokenOffset(JsonParser parser) {
        return (int) parser.currentTokenLocation().getByteOffset();
    }

    /** Reads the version column from the JSON string that starts at {@code rowOffset}, without decoding the string. */
    private static int findVersion(byte[] line, int rowOffset) throws IOException {
        int offset = rowOffset + 1;
        while (offset + VERSION_KEY.length < line.length && line[offset] != '"') {
            int digitOffset = offset + VERSION_KEY.length;
            if (line[offset] == '\\' && Arrays.equals(line, offset, digitOffset, VERSION_KEY, 0, VERSION_KEY.length)) {
                int endOffset = digitOffset;
                while (endOffset < line.length && Character.isDigit(line[endOffset])) {
                    endOffset++;
                }
                return Integer.parseInt(new String(line, digitOffset, endOffset - digitOffset, UTF_8));
            }
            offset += line[offset] == '\\' ? 2 : 1;
        }
        throw new IOException("a row has no version column");
    }

    private void applyOperation(Bucket bucket, ParsedOperation operation) throws IOException, ViolationException {
        switch (operation.kind) {
            case "CLEAR" -> bucket.clearRows();
            case "MOVE" -> {}
            case "REMOVE" -> bucket.addRow(getDocumentKey(operation), Documents.ABSENT_VERSION, 0);
            case "PUT" -> {
                if (operation.version == Documents.ABSENT_VERSION) {
                    throw new IOException("a PUT has no data");
                }
                long documentKey = getDocumentKey(operation);
                if (operation.sampledRow != null) {
                    RowValidator.validateRow(fleet, bucket, documentKey, Json.MAPPER.readTree(operation.sampledRow));
                }
                bucket.addRow(documentKey, operation.version, operation.rowSize);
            }
            default -> throw new IOException("unknown op=" + operation.kind);
        }
        store.addOperation(bucket, operation.opId, operation.checksum);
    }

    private long getDocumentKey(ParsedOperation operation) throws ViolationException {
        int collection = fleet.findCollection(operation.table);
        if (collection < 0 || operation.id < 0) {
            throw new ViolationException(
                    Invariant.SLICE_ISOLATION,
                    "Received %s/%d, which is not a document of the workload."
                            .formatted(operation.table, operation.id));
        }
        return Keys.createDocumentKey(collection, operation.id);
    }

    /** Advances to the value of the current object's next field and returns its name, or null at the object's end. */
    private static @Nullable String readField(JsonParser parser) throws IOException {
        String field = parser.nextFieldName();
        if (field != null) {
            parser.nextToken();
        }
        return field;
    }
}
