package io.sentinelsync.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStream;
import com.google.common.primitives.Ints;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.gateway.model.ModelSyncClient;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** Reads a sync stream with the JDK's and the MongoDB driver's decoders, and applies it to a {@link ModelSyncClient}. */
final class HttpSyncStream {
    final ModelSyncClient client = new ModelSyncClient();
    private final HttpResponse<InputStream> response;
    private final InputStream input;

    HttpSyncStream(HttpResponse<InputStream> response) throws IOException {
        assertThat(response.statusCode()).isEqualTo(200);
        this.response = response;
        input = new BufferedInputStream(
                switch (getHeader("Content-Encoding")) {
                    case "gzip" -> disableReadAhead(new GZIPInputStream(response.body()));
                    case "zstd" -> disableReadAhead(new ZstdInputStream(response.body()));
                    default -> response.body();
                });
    }

    static JsonNode decodeBson(byte[] document) {
        return Json.decode(Bytes.fromUtf8(new RawBsonDocument(document).toJson()), JsonNode.class);
    }

    void close() throws IOException {
        input.close();
    }

    String getHeader(String name) {
        return response.headers().firstValue(name).orElse("");
    }

    /** Returns null at the end of the response. */
    @Nullable
    JsonNode readLine() throws IOException {
        JsonNode line = readRawLine();
        if (line != null) {
            client.receiveLine(line);
        }
        return line;
    }

    /** Like {@link #readLine}, but does not apply the line to {@link #client}. */
    @Nullable
    JsonNode readRawLine() throws IOException {
        byte[] prefix = input.readNBytes(Integer.BYTES);
        if (prefix.length == 0) {
            return null;
        }
        var bytes = new ByteArrayOutputStream();
        bytes.write(prefix);
        JsonNode line;
        if (getHeader("Content-Type").equals("application/vnd.powersync.bson-stream")) {
            bytes.write(input.readNBytes(Integer.reverseBytes(Ints.fromByteArray(prefix)) - Integer.BYTES));
            line = decodeBson(bytes.toByteArray());
        } else {
            for (int next = input.read(); next != '\n' && next >= 0; next = input.read()) {
                bytes.write(next);
            }
            line = Json.MAPPER.readTree(bytes.toByteArray());
        }
        return line;
    }

    /** Reads through the next complete checkpoint and returns the client's rows. */
    Map<String, String> readCheckpoint() throws IOException {
        JsonNode line;
        do {
            line = requireNonNull(readLine(), "The response ended");
        } while (!line.has("checkpoint_complete"));
        return client.getRows();
    }

    /** Decompressors always report available bytes, which would make a buffer block until it is full. */
    private static InputStream disableReadAhead(InputStream decompressor) {
        return new FilterInputStream(decompressor) {
            @Override
            public int available() {
                return 0;
            }
        };
    }
}
