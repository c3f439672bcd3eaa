package io.sentinelsync.sentinel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.ParsedSentinel.Malformed;
import io.sentinelsync.sentinel.SentinelVerdict.Damaged;
import io.sentinelsync.source.RawBson;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SentinelClassifierTest {
    private static final SentinelEpoch KNOWN = new SentinelEpoch(3, 1000, 2000, true);

    @ParameterizedTest
    @CsvSource({
        "3,1500,3,1501,Next",
        "2,500,2,501,Next",
        "3,1999,3,2000,Next",
        "3,1500,3,1502,Gap",
        "2,500,3,1000,NewEpoch",
        "3,1500,3,1500,Damaged",
        "3,1500,3,1200,Damaged",
        "3,1500,2,500,Damaged",
        "2,999,2,1000,Damaged",
        "2,500,3,999,Damaged",
        "2,500,2,1099511627776,Damaged",
        "3,1500,3,1099511627776,AheadOfMetadata",
        "3,2000,3,2001,AheadOfMetadata",
        "3,1500,4,2001,AheadOfMetadata"
    })
    void classifiesConsecutiveEvents(
            long previousEpoch, long previousCounter, long epoch, long counter, String expected) {
        SentinelVerdict verdict = SentinelClassifier.classifyEvent(
                new SentinelId(previousEpoch, previousCounter, 1), createDocument(epoch, counter), KNOWN);

        assertThat(verdict.getClass().getSimpleName()).isEqualTo(expected);
    }

    @Test
    void attributesDamageOnlyToIssuedEpochs() {
        var previous = new SentinelId(2, 500, 1);

        assertThat(SentinelClassifier.classifyEvent(previous, new Malformed(99, "r"), KNOWN))
                .isEqualTo(new Damaged(2, "r"));
        assertThat(SentinelClassifier.classifyEvent(previous, new Malformed(3, "r"), KNOWN))
                .isEqualTo(new Damaged(3, "r"));
    }

    @Test
    void detectsRestoredCounterAtFirstBarrier() {
        assertThat(SentinelClassifier.checkFirstBarrier(createDocument(3, 1500), 1500))
                .map(Damaged::epoch)
                .hasValue(3L);
        assertThat(SentinelClassifier.checkFirstBarrier(createDocument(3, 1501), 1500))
                .isEmpty();
    }

    @Test
    void rejectsReadOfLaggingOrDivergedServer() {
        SentinelDocument read = createDocument(3, 1500);

        assertThat(SentinelClassifier.isAtLeast(read, read.getId())).isTrue();
        assertThat(SentinelClassifier.isAtLeast(read, new SentinelId(3, 1499, 1)))
                .isTrue();
        assertThat(SentinelClassifier.isAtLeast(read, new SentinelId(3, 1500, 1)))
                .isFalse();
        assertThat(SentinelClassifier.isAtLeast(read, new SentinelId(3, 1501, 1)))
                .isFalse();
        assertThat(SentinelClassifier.isAtLeast(SentinelDocument.parse(null), read.getId()))
                .isFalse();
    }

    @Test
    void parsesWhatItEncodes() {
        var document = new SentinelDocument(
                3,
                1500,
                -7,
                List.of(new Stamp.Barrier(new ShardId(0xabc), Long.MIN_VALUE)),
                List.of(new Stamp.CheckpointRequest("default", -1, Long.MAX_VALUE)));

        assertThat(SentinelDocument.parse(document.toBytes())).isEqualTo(document);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{counter: 'text'}",
                "{counter: 1.5}",
                "{counter: NaN}",
                "{counter: 1e300}",
                "{counter: -1}",
                "{epoch: [3]}",
                "{version: 0}",
                "{version: '2'}",
                "{barriers: 1}",
                "{barriers: [{stream: 'x', nonce: 1}]}",
                "{requests: [{}]}"
            })
    void parsesInvalidFieldAsMalformed(String json) {
        BsonDocument document = createDocument(3, 1500).toBsonDocument();
        document.putAll(BsonDocument.parse(json));

        assertThat(SentinelDocument.parse(RawBson.encodeDocument(document))).isInstanceOf(Malformed.class);
    }

    @Test
    void stopsAtLaterVersionUntilItsEpochIsReplaced() {
        ParsedSentinel event = SentinelDocument.parse(RawBson.encodeDocument(BsonDocument.parse("{version: 2}")));
        SentinelId previous = createDocument(3, 1500).getId();
        var epoch = new SentinelEpoch(3, 1000, 2000, true);

        assertThat(SentinelClassifier.findUnsupportedVersion(previous, event, epoch)
                        .orElseThrow())
                .hasMessageContaining("version=2");
        assertThat(SentinelClassifier.findUnsupportedVersion(previous, event, epoch.applyDamage(3)))
                .isEmpty();
    }

    private static SentinelDocument createDocument(long epoch, long counter) {
        return new SentinelDocument(epoch, counter, 42, List.of(), List.of());
    }
}
