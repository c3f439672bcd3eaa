package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import org.bson.BsonBinaryReader;
import org.bson.BsonReader;
import org.bson.BsonWriter;
import org.bson.codecs.BsonValueCodecProvider;
import org.bson.codecs.Codec;
import org.bson.codecs.DecoderContext;
import org.bson.codecs.EncoderContext;
import org.bson.codecs.configuration.CodecRegistries;
import org.bson.codecs.configuration.CodecRegistry;
import org.bson.io.BsonInput;
import org.bson.io.BsonInputMark;

/** Takes a reply out of the driver's pooled receive buffer with one copy and no decoding. */
final class ReplyCodec implements Codec<Bytes> {
    static CodecRegistry createRegistry() {
        return CodecRegistries.fromRegistries(
                CodecRegistries.fromCodecs(new ReplyCodec()),
                CodecRegistries.fromProviders(new BsonValueCodecProvider()));
    }

    @Override
    public Bytes decode(BsonReader reader, DecoderContext context) {
        BsonInput input = ((BsonBinaryReader) reader).getBsonInput();
        BsonInputMark start = input.getMark(Integer.BYTES);
        byte[] document = new byte[input.readInt32()];
        start.reset();
        input.readBytes(document);
        return Bytes.wrap(document);
    }

    @Override
    public void encode(BsonWriter writer, Bytes document, EncoderContext context) {
        writer.pipe(new BsonBinaryReader(document.toByteBuffer()));
    }

    @Override
    public Class<Bytes> getEncoderClass() {
        return Bytes.class;
    }
}
