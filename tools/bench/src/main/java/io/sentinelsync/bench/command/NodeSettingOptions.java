package io.sentinelsync.bench.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The option that configures service nodes. */
final class NodeSettingOptions {
    @Option(
            names = "--node-setting",
            paramLabel = "SECTION.KEY=VALUE",
            description = "A setting of the service nodes that this command configures. Repeatable.")
    private Map<String, String> nodeSettings = new LinkedHashMap<>();

    void applyTo(ObjectNode config) {
        nodeSettings.forEach((path, value) -> {
            List<String> keys = Splitter.on('.').splitToList(path);
            ObjectNode section = config;
            for (String key : keys.subList(0, keys.size() - 1)) {
                section = section.withObjectProperty(key);
            }
            section.put(Iterables.getLast(keys), value);
        });
    }
}
