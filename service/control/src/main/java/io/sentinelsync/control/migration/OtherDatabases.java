package io.sentinelsync.control.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Source;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The checks before a rule set may read databases other than {@code source.database}. Methods block. */
final class OtherDatabases {
    private static final StreamId CHECK_STREAM = new StreamId(0);

    private OtherDatabases() {}

    /**
     * Returns an operator's {@code text} in its stored form. Only a database that the rule set does not read yet is checked in the source, so
     * that neither an outage nor a drop can block a revocation.
     */
    static String resolveDatabases(
            MetadataView metadata,
            String ruleSet,
            String text,
            String fileName,
            String database,
            DeploymentPlanner planner) {
        @Nullable
        String deployedText = RuleSetState.findIn(metadata, ruleSet)
                .map(state -> state.getLatestVersion().rulesText())
                .orElse(null);
        String resolved = RulesCompiler.resolveDatabases(text, fileName, database, deployedText);
        checkLevel(metadata, resolved);
        Sets.difference(
                        RulesCompiler.readOtherDatabases(resolved),
                        deployedText == null ? Set.of() : RulesCompiler.readOtherDatabases(deployedText))
                .forEach(planner::checkOtherDatabase);
        return resolved;
    }

    /** Release 0.5.0 would read the collections of {@code source.database} for every qualifier. */
    static void checkLevel(MetadataView metadata, String resolvedText) {
        Set<String> databases = RulesCompiler.readOtherDatabases(resolvedText);
        checkArgument(
                databases.isEmpty() || metadata.isEnabled(FeatureLevel.LEVEL_6),
                "The rules read databases=%s, and nodes of release 0.5.0 replicate only source.database. Remedy: upgrade every node.",
                databases);
    }

    /** Opens a cursor as the spools would. All rule sets share theirs, so a missing privilege would disable it for all of them. */
    static void checkSource(Source source, String otherDatabase) {
        CollectionFilter filter = CollectionFilter.ofOtherDatabases(Set.of(otherDatabase));
        source.openCursor(CHECK_STREAM.getOnlyShard(), filter, null).close();
        checkArgument(
                !source.listCollectionNames(filter).isEmpty(),
                "The rules read database=%s, which has no collection in the source. Remedy: correct or remove the qualifier, or first create a collection there.",
                otherDatabase);
    }
}
