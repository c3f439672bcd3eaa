package io.sentinelsync.gateway.protocol;

import com.github.luben.zstd.Zstd;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The HTTP content codings, in order of preference. No coding keeps a compression window for each connection. */
public enum Compression {
    GZIP,
    ZSTD,
    IDENTITY;

    private static final int ZSTD_LEVEL = 1;

    public String getToken() {
        return name().toLowerCase(Locale.ROOT);
    }

    public BodyEncoder createEncoder(Encoding encoding) {
        return switch (this) {
            case GZIP -> new GzipBodyEncoder(encoding);
            case ZSTD -> (lines, isBulk, buffer) -> List.of(createZstdFrame(encodeEach(lines, encoding, buffer)));
            case IDENTITY -> (lines, isBulk, buffer) -> encodeEach(lines, encoding, buffer);
        };
    }

    private static List<Bytes> encodeEach(List<SyncLine> lines, Encoding encoding, BinaryWriter buffer) {
        List<Bytes> parts = new ArrayList<>(lines.size());
        for (SyncLine line : lines) {
            parts.add(line.encode(encoding, buffer));
        }
        return parts;
    }

    private static Bytes createZstdFrame(List<Bytes> parts) {
        var content = new BinaryWriter(parts.stream().mapToInt(Bytes::length).sum());
        parts.forEach(content::writeRaw);
        return Bytes.wrap(Zstd.compress(content.toArray(), ZSTD_LEVEL));
    }
}
