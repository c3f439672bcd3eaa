package io.sentinelsync.cli.options;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the rule set of a command that names none. */
public final class RuleSetNames {
    private RuleSetNames() {}

    /**
     * Returns {@code name} or, if it is null, {@code default}.
     *
     * @param argument the argument that gives the name, for the error message
     * @throws IllegalArgumentException if {@code name} is null and the cluster has several rule sets
     */
    public static String resolveName(AdminClient client, @Nullable String name, String argument) {
        if (name != null) {
            return name;
        }
        List<String> names = client.fetchStatus().streams().stream()
                .map(StreamView::ruleSet)
                .distinct()
                .toList();
        checkArgument(
                names.size() <= 1,
                "The cluster has the rule sets %s, so none is implied. Nothing changed. Remedy: add %s.",
                names,
                argument);
        return "default";
    }
}
