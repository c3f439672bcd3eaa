package io.sentinelsync.storage.protocol;

import io.sentinelsync.core.Codec;
import io.sentinelsync.storage.ShardReadPoint;
import java.util.List;

/** A request to one replica for one result per element of {@code items}. Only page reads use {@code maxBytes}. */
public record ReadRequest<T>(ShardReadPoint point, List<T> items, int maxBytes) {
    static <T> Codec<ReadRequest<T>> createCodec(Codec<T> itemCodec) {
        return new Codec<>(
                (request, writer) -> {
                    request.point.writeTo(writer);
                    writer.writeList(request.items, itemCodec.encoder()).writeVarLong(request.maxBytes);
                },
                reader -> new ReadRequest<>(
                        ShardReadPoint.readFrom(reader), reader.readList(itemCodec.decoder()), reader.readVarInt()));
    }
}
