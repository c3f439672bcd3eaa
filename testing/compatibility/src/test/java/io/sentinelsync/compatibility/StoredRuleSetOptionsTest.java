package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Pins the options of a rule set at feature level 6. */
class StoredRuleSetOptionsTest {
    @Test
    void readsReleasedOptions() throws IOException {
        assertThat(Json.decode(Bytes.fromUtf8(StoredSamples.readText("rule-set-options.txt")), RuleSetOptions.class))
                .isEqualTo(new RuleSetOptions(true));
    }
}
