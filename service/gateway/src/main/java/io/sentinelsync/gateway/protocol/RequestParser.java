package io.sentinelsync.gateway.protocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import io.sentinelsync.core.Texts;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.Subscription;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.bson.BSONException;
import org.bson.BsonBinaryReader;
import org.bson.BsonType;

/** Validates request bodies. Unknown fields are ignored, and null equals an absent field. Fails with INVALID_REQUEST. */
public final class RequestParser {
    private static final int MAX_NESTING_DEPTH = 32;
    /**
     * Bounds a parsed request to about 25 MB, where 4 MB of empty arrays would take 200 MB. A bucket's position has 6
     * tokens, and a subscription about 12.
     */
    private static final int MAX_TOKEN_COUNT = 250_000;

    private static final CharMatcher VALUE_DELIMITERS = CharMatcher.anyOf("[{,");
    private static final int MAX_SUBSCRIPTIONS = 10_000;
    private static final int MAX_CLIENT_ID_LENGTH = 256;
    private static final int MAX_EVALUATED_PARAMETER_LENGTH = 4 << 20;
    private static final int MAX_PRIORITY = 3;
    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .maxTokenCount(MAX_TOKEN_COUNT)
                            .build())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private RequestParser() {}

    /** Parses a JSON object. An empty body is an empty object. */
    public static JsonNode parseJson(byte[] body) {
        try {
            return checkType(MAPPER.readTree(body), "the request body", JsonNodeType.OBJECT);
        } catch (StreamConstraintsException e) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "The request exceeds a limit: " + e.getOriginalMessage());
        } catch (IOException e) {
            String cause = e instanceof JsonProcessingException syntaxError
                    ? syntaxError.getOriginalMessage()
                    : e.getMessage();
            throw GatewayError.INVALID_REQUEST.createException("The request is not valid JSON: " + cause);
        }
    }

    /** Parses a BSON document, which older SDKs send over RSocket. */
    public static JsonNode parseBson(byte[] body) {
        try (var reader = new BsonBinaryReader(ByteBuffer.wrap(body))) {
            return readBsonValue(reader, BsonType.DOCUMENT, 0, new AtomicInteger());
        } catch (RuntimeException e) {
            throw GatewayError.INVALID_REQUEST.createException("The request is not valid BSON: " + e.getMessage());
        }
    }

    public static StreamRequest parseStreamRequest(JsonNode body, String claimsJson) {
        Map<String, Long> positions = new HashMap<>();
        for (JsonNode bucket : getField(body, "buckets", JsonNodeType.ARRAY)) {
            positions.put(getRequiredString(bucket, "name"), parseInteger(bucket, "after", 0, Long.MAX_VALUE));
        }
        JsonNode streams = getField(body, "streams", JsonNodeType.OBJECT);
        var context = new RequestContext(
                claimsJson,
                getParametersJson(body),
                getField(streams, "include_defaults", JsonNodeType.BOOLEAN).asBoolean(true),
                parseSubscriptions(getField(streams, "subscriptions", JsonNodeType.ARRAY)));
        // The rules evaluate the connection's parameters once for each subscription.
        if ((long) context.connectionParametersJson().length()
                        * (1 + context.subscriptions().size())
                > MAX_EVALUATED_PARAMETER_LENGTH) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "The parameters have %d characters and are evaluated for the default streams and %d subscriptions; the limit is %d in total."
                            .formatted(
                                    context.connectionParametersJson().length(),
                                    context.subscriptions().size(),
                                    MAX_EVALUATED_PARAMETER_LENGTH));
        }
        return new StreamRequest(
                parseClientId(body), positions, context, AppMetadata.formatJson(body.path("app_metadata")));
    }

    public static String parseClientId(JsonNode body) {
        return Texts.truncateText(
                getField(body, "client_id", JsonNodeType.STRING).asText(""), MAX_CLIENT_ID_LENGTH);
    }

    public static long parseCheckpointRequestId(JsonNode body) {
        return parseInteger(body, "checkpoint_request_id", 1, Long.MAX_VALUE);
    }

    private static List<Subscription> parseSubscriptions(JsonNode array) {
        if (array.size() > MAX_SUBSCRIPTIONS) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "The request has %d subscriptions; the limit is %d.".formatted(array.size(), MAX_SUBSCRIPTIONS));
        }
        List<Subscription> subscriptions = new ArrayList<>();
        for (JsonNode element : array) {
            Integer priority = element.hasNonNull("override_priority")
                    ? Integer.valueOf((int) parseInteger(element, "override_priority", 0, MAX_PRIORITY))
                    : null;
            subscriptions.add(
                    new Subscription(getRequiredString(element, "stream"), getParametersJson(element), priority));
        }
        return subscriptions;
    }

    private static String getParametersJson(JsonNode parent) {
        JsonNode parameters = getField(parent, "parameters", JsonNodeType.OBJECT);
        String json = parameters.isEmpty() ? "{}" : parameters.toString();
        // A string is one token here, but a rule can parse its content as JSON.
        if (VALUE_DELIMITERS.countIn(json) > MAX_TOKEN_COUNT / 2) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "The parameters exceed %d values, counting those of JSON text in strings."
                            .formatted(MAX_TOKEN_COUNT / 2));
        }
        return json;
    }

    private static long parseInteger(JsonNode parent, String name, long minimum, long maximum) {
        Long value = Longs.tryParse(parent.path(name).asText());
        if (value == null || value < minimum || value > maximum) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "Expected %s to be a decimal integer from %d to %d.".formatted(name, minimum, maximum));
        }
        return value;
    }

    private static String getRequiredString(JsonNode parent, String name) {
        if (!parent.path(name).isTextual()) {
            throw GatewayError.INVALID_REQUEST.createException("Expected %s to be a string.".formatted(name));
        }
        return parent.path(name).textValue();
    }

    private static JsonNode getField(JsonNode parent, String name, JsonNodeType type) {
        return checkType(parent.path(name), name, type);
    }

    private static JsonNode checkType(JsonNode node, String name, JsonNodeType type) {
        if (!node.isMissingNode() && !node.isNull() && node.getNodeType() != type) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "Expected %s to have type %s, found %s.".formatted(name, type, node.getNodeType()));
        }
        return node;
    }

    /** Accepts only JSON's types: the driver allocates a binary value's declared length before it checks the input's. */
    private static JsonNode readBsonValue(BsonBinaryReader reader, BsonType type, int depth, AtomicInteger tokenCount) {
        // Every BSON value follows a name.
        if (tokenCount.addAndGet(2) > MAX_TOKEN_COUNT) {
            throw new BSONException("The token count exceeds %d.".formatted(MAX_TOKEN_COUNT));
        }
        if (depth > MAX_NESTING_DEPTH) {
            throw new BSONException("The nesting depth exceeds %d.".formatted(MAX_NESTING_DEPTH));
        }
        JsonNodeFactory nodes = MAPPER.getNodeFactory();
        return switch (type) {
            case DOCUMENT -> {
                ObjectNode object = nodes.objectNode();
                reader.readStartDocument();
                while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
                    object.set(
                            reader.readName(),
                            readBsonValue(reader, reader.getCurrentBsonType(), depth + 1, tokenCount));
                }
                reader.readEndDocument();
                yield object;
            }
            case ARRAY -> {
                ArrayNode array = nodes.arrayNode();
                reader.readStartArray();
                while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
                    array.add(readBsonValue(reader, reader.getCurrentBsonType(), depth + 1, tokenCount));
                }
                reader.readEndArray();
                yield array;
            }
            case STRING -> nodes.textNode(reader.readString());
            case BOOLEAN -> nodes.booleanNode(reader.readBoolean());
            case INT32 -> nodes.numberNode(reader.readInt32());
            case INT64 -> nodes.numberNode(reader.readInt64());
            case DOUBLE -> nodes.numberNode(reader.readDouble());
            case NULL, UNDEFINED -> {
                reader.skipValue();
                yield nodes.nullNode();
            }
            default -> throw new BSONException("The type %s has no JSON equivalent.".formatted(type));
        };
    }
}
