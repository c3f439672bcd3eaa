package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Pins the stored rules that read other databases at feature level 6, and the names that indexes and spools store for them. */
class StoredOtherDatabasesTest {
    @Test
    void readsReleasedRules() throws IOException {
        CompiledRules rules = RulesCompiler.compileDeployedRules(
                StoredSamples.readText("other-databases.yaml"), "default", "renamed");

        assertThat(rules.getCollectionNames()).containsExactlyInAnyOrder("$erp.parts", "$hr.members", "orders");
        assertThat(rules.getPlan().sources()).map(BucketSource::prefix).contains("~members|0");
    }
}
