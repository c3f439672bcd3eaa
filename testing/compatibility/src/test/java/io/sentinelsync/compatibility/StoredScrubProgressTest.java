package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.control.verify.ScrubProgress;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins the scrubber's record in the metadata. */
class StoredScrubProgressTest {
    @Test
    void encodesSameProgress() throws IOException {
        var progress = new ScrubProgress(
                1,
                2,
                3,
                4,
                new ScrubProgress.Position("jobs", "AQI=", List.of(new StreamId(5))),
                new ScrubProgress.CompletedPass(6, 7),
                "failure");

        assertThat(Json.decode(Json.encode(progress), ScrubProgress.class)).isEqualTo(progress);
        StoredSamples.assertLinesUnchanged(
                "scrub-progress.txt",
                List.of(ScrubProgress.KEY.name(), Json.encode(progress).toUtf8()));
    }
}
