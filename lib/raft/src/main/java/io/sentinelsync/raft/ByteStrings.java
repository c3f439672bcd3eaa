package io.sentinelsync.raft;

import io.sentinelsync.core.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteOutput;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Converts the byte strings of protocol buffers, which expose their array only to a {@link ByteOutput}. */
final class ByteStrings {
    private ByteStrings() {}

    /** Returns a view of {@code string} if one array holds all of it, and otherwise a copy. */
    static Bytes toBytes(ByteString string) {
        var output = new LastRangeOutput();
        try {
            UnsafeByteOperations.unsafeWriteTo(string, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Bytes range = output.lastRange;
        return range != null && range.length() == string.size() ? range : Bytes.wrap(string.toByteArray());
    }

    /** Keeps the last immutable array range that it receives, and discards all other input. */
    private static final class LastRangeOutput extends ByteOutput {
        private @Nullable Bytes lastRange;

        @Override
        public void writeLazy(byte[] array, int offset, int length) {
            lastRange = Bytes.wrap(array, offset, length);
        }

        @Override
        public void writeLazy(ByteBuffer buffer) {}

        @Override
        public void write(byte value) {}

        @Override
        public void write(byte[] array, int offset, int length) {}

        @Override
        public void write(ByteBuffer buffer) {}
    }
}
