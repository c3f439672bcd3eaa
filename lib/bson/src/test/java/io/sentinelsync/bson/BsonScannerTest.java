package io.sentinelsync.bson;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bson.BsonType;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;

class BsonScannerTest {
    private static final RawBsonDocument DOCUMENT = RawBsonDocument.parse("""
            {"double": 1.5, "string": "text", "document": {"a": 1}, "array": [1, "b"],
             "binary": {"$binary": {"base64": "AQI=", "subType": "00"}}, "undefined": {"$undefined": true},
             "objectId": {"$oid": "0123456789abcdef01234567"}, "boolean": true, "date": {"$date": 5}, "null": null,
             "pattern": {"$regularExpression": {"pattern": "a+", "options": "i"}},
             "pointer": {"$dbPointer": {"$ref": "c", "$id": {"$oid": "0123456789abcdef01234567"}}},
             "code": {"$code": "f()"}, "symbol": {"$symbol": "s"}, "scope": {"$code": "g()", "$scope": {"x": 7}},
             "int": 3, "timestamp": {"$timestamp": {"t": 1, "i": 2}}, "long": {"$numberLong": "4"},
             "decimal": {"$numberDecimal": "1.25"}, "min": {"$minKey": 1}, "max": {"$maxKey": 1}}
            """);

    private static final class MalformedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        MalformedException(String violation) {
            super(violation);
        }
    }

    private final byte[] encoded = Arrays.copyOf(DOCUMENT.getBackingArray(), DOCUMENT.getByteLength());

    @Test
    void yieldsSameElementsAsDriverForEveryType() {
        List<String> names = new ArrayList<>();
        for (BsonScanner scanner = scanDocument(encoded); scanner.nextElement(); ) {
            String name = scanner.getName().toUtf8();
            assertThat(scanner.getType()).isEqualTo(DOCUMENT.get(name).getBsonType());
            names.add(name);
        }
        assertThat(names).containsExactlyElementsOf(DOCUMENT.keySet()).hasSize(BsonType.values().length - 1);
        assertThat(scanDocument(encoded)
                        .seekElement("scope")
                        .scanChildren()
                        .seekElement("x")
                        .getInteger())
                .isEqualTo(7);
        assertThatThrownBy(() -> scanDocument(encoded).seekElement("absent"))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("absent");
    }

    @Test
    void staysWithinDocumentOrThrowsCallersExceptionForEveryCorruptedByte() {
        int refusedCount = 0;
        for (int index = 0; index < encoded.length; index++) {
            for (int value = 0; value < 256; value++) {
                byte[] corrupted = encoded.clone();
                corrupted[index] = (byte) value;
                try {
                    checkBounds(scanDocument(corrupted), corrupted.length);
                } catch (MalformedException e) {
                    refusedCount++;
                }
            }
        }
        assertThat(refusedCount).isPositive();
    }

    private static void checkBounds(BsonScanner scanner, int documentEnd) {
        while (scanner.nextElement()) {
            assertThat(scanner.getValueEnd()).isBetween(scanner.getValueOffset(), documentEnd - 1);
            switch (scanner.getType()) {
                case DOCUMENT, ARRAY, JAVASCRIPT_WITH_SCOPE ->
                    checkBounds(scanner.scanChildren(), scanner.getValueEnd());
                default -> {}
            }
        }
    }

    private static BsonScanner scanDocument(byte[] document) {
        return new BsonScanner(Bytes.wrap(document), MalformedException::new);
    }
}
