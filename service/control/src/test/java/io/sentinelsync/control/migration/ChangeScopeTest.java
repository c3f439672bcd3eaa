package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.plan.PrefixMatcher;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChangeScopeTest {
    private static final String ORDERS = "'SELECT _id AS id FROM orders WHERE owner = auth.user_id()'";
    private static final String NOTES = ORDERS.replace("orders", "notes");

    @Test
    void listsTableAsResentWhoseQueryMovesIntoOtherBuckets() {
        DeploymentPlan.Estimate estimate = estimateChange("orders: {queries: [%s, %s]}".formatted(ORDERS, NOTES));

        assertThat(estimate.keptTables()).containsExactly("orders");
        assertThat(estimate.resentTables()).containsExactly("notes");
    }

    @Test
    void keepsTablesOfRenamedSyncStreams() {
        assertThat(estimateChange("a: {query: %s}, b: {query: %s}".formatted(NOTES, ORDERS))
                        .keptTables())
                .containsExactly("notes", "orders");
    }

    private static DeploymentPlan.Estimate estimateChange(String streams) {
        CompiledRules before = compileStreams("orders: {query: %s}, notes: {query: %s}".formatted(ORDERS, NOTES));
        CompiledRules after = compileStreams(streams);
        CompiledRules renamed =
                after.renamePrefixes(PrefixMatcher.matchPrefixes(before.getPlan(), after.getPlan(), 1, true));
        return new ChangeScope(before, renamed, Set.of("orders", "notes")).createEstimate(false, 0, 0);
    }

    private static CompiledRules compileStreams(String streams) {
        return RulesCompiler.compileRules(
                "{config: {edition: 3}, streams: {%s}}".formatted(streams), "rules.yaml", "app");
    }
}
