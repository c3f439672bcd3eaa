package io.sentinelsync.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BinaryFormatTest {
    private static final Codec<FeedEntry> CODEC = FeedEntry.CODEC;
    private static final FeedEntry ENTRY = new FeedEntry(
            new StreamHead(new LogPosition(300, -7), 9, 8, 299, StreamState.RESNAPSHOTTING),
            List.of(new Operation(
                    "jobs[\"é\"]",
                    9,
                    Operation.Kind.PUT,
                    -1,
                    new RowKey("jobs", "1", "k").encode(),
                    Bytes.fromUtf8("{}"))),
            List.of(new ObservedRequest(1, 2, 8)));

    @Property
    void readsVarLongAsWritten(@ForAll long value) {
        assertThat(new BinaryReader(new BinaryWriter(0).writeVarLong(value).toBytes()).readVarLong())
                .isEqualTo(value);
    }

    @Test
    void readsFeedEntryAsWritten() {
        assertThat(CODEC.decode(CODEC.encode(ENTRY))).isEqualTo(ENTRY);
    }

    @Test
    void refusesEveryTruncation() {
        Bytes encoded = CODEC.encode(ENTRY);
        IntStream.range(0, encoded.length())
                .forEach(length -> assertThatThrownBy(() -> CODEC.decode(encoded.slice(0, length)))
                        .matches(failure -> ServiceException.hasCode(failure, CoreError.MALFORMED_DATA)));
    }

    @Test
    void refusesUnknownVersionByName() {
        assertThatThrownBy(() -> new BinaryReader(Bytes.wrap(new byte[] {9})).checkVersion("log entry", 1))
                .hasMessageContaining("log entry has format version 9");
    }
}
