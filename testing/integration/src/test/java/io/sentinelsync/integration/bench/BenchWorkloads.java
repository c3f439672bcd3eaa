package io.sentinelsync.integration.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;

public final class BenchWorkloads {
    private BenchWorkloads() {}

    /** Returns a small workload with the top-level fields of {@code scenario}, which must include duration_s. */
    public static String extendLightLoad(String scenario) throws IOException {
        return Resources.toString(Resources.getResource("io/sentinelsync/integration/light-load.yaml"), UTF_8)
                + scenario;
    }
}
