package io.sentinelsync.simulator.changestream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.replica.ChangeType;
import io.sentinelsync.simulator.replica.EventBatch;
import io.sentinelsync.simulator.replica.PaddingCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An {@link EventBatch} split into events, shared by the cursors of a node. */
record DecodedBatch(EventBatch batch, List<Event> events) {
    /** The output of the pipeline stages identified by {@code stagesKey}; null if they filter the event out. */
    record StageOutput(String stagesKey, @Nullable Bytes document) {}

    /** One change. */
    static final class Event {
        final String topic;
        final Bytes document;

        /** A cache, so that cursors with equal stages transform the event once. A lost update only repeats work. */
        @Nullable
        StageOutput lastOutput;

        Event(String topic, Bytes document) {
            this.topic = topic;
            this.document = document;
        }

        ChangeType parseType() {
            return ChangeType.valueOf(topic.substring(0, topic.indexOf(EventBatch.TOPIC_SEPARATOR)));
        }

        Namespace parseNamespace() {
            return Namespace.parse(topic.substring(topic.indexOf(EventBatch.TOPIC_SEPARATOR) + 1));
        }
    }

    static DecodedBatch decodeBatch(EventBatch batch, PaddingCodec paddingCodec) {
        List<Event> events = new ArrayList<>((int) (batch.lastIndex() - batch.firstIndex() + 1));
        for (var reader = new BinaryReader(batch.events()); reader.hasRemaining(); ) {
            events.add(new Event(reader.readString(), paddingCodec.expandValue(reader.readBytes())));
        }
        return new DecodedBatch(batch, events);
    }

    Event getEvent(long commitIndex) {
        return events.get((int) (commitIndex - batch.firstIndex()));
    }
}
