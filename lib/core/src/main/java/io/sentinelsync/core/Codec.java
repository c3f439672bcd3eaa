package io.sentinelsync.core;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** The binary form of a type, typically {@code new Codec<>(Type::writeTo, Type::readFrom)}. */
public record Codec<T>(BiConsumer<T, BinaryWriter> encoder, Function<BinaryReader, T> decoder) {
    public static final Codec<Bytes> BYTES =
            new Codec<>((bytes, writer) -> writer.writeBytes(bytes), BinaryReader::readBytes);

    /** Returns a codec for messages outside the hot path. */
    public static <T> Codec<T> ofJson(Class<T> type) {
        return new Codec<>(
                (value, writer) -> writer.writeBytes(Json.encode(value)),
                reader -> Json.decode(reader.readBytes(), type));
    }

    public Bytes encode(T value) {
        var writer = new BinaryWriter();
        encoder.accept(value, writer);
        return writer.toBytes();
    }

    public T decode(Bytes bytes) {
        return decoder.apply(new BinaryReader(bytes));
    }
}
