package io.sentinelsync.rules.compiler;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import io.sentinelsync.core.YamlHints;
import io.sentinelsync.rules.Diagnostic;
import io.sentinelsync.rules.RulesException;
import io.sentinelsync.rules.SyncRules;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Typed access to the YAML nodes of a rules file. Every failure is a {@link RulesException} with a line number. */
final class RulesFile {
    private static final int MAX_YAML_DEPTH = 32;
    private static final CharMatcher NON_WHITESPACE = CharMatcher.whitespace().negate();

    private final String fileName;
    private final String text;
    private final List<String> lines;

    RulesFile(String text, String fileName) {
        this.fileName = fileName;
        this.text = text;
        if (text.length() > SyncRules.MAX_FILE_LENGTH) {
            throw new RulesException(List.of(new Diagnostic(
                    fileName,
                    1,
                    "The file exceeds the size limit of %d characters.".formatted(SyncRules.MAX_FILE_LENGTH))));
        }
        lines = text.lines().toList();
    }

    Node parseRoot() {
        LoadSettings settings = LoadSettings.builder()
                .setLabel(fileName)
                .setBufferSize(text.length() + 1)
                .build();
        try {
            checkDepth(settings);
            return new Compose(settings)
                    .composeString(text)
                    .orElseThrow(() -> createError(1, "The file is empty. Define streams or bucket_definitions."));
        } catch (MarkedYamlEngineException e) {
            throw createError(
                    getLine(e.getProblemMark().orElse(null)),
                    "Invalid YAML: " + e.getProblem() + YamlHints.describeIrregularSpace(text));
        } catch (YamlEngineException e) {
            throw createError(1, "Invalid YAML: " + e.getMessage());
        }
    }

    /** Returns the entries of a mapping in file order. With no {@code allowedKeys}, any key is allowed. */
    Map<String, Node> readMapping(@Nullable Node node, String description, String... allowedKeys) {
        Map<String, Node> entries = new LinkedHashMap<>();
        if (node == null || node.getTag().equals(Tag.NULL)) {
            return entries;
        }
        if (!(node instanceof MappingNode mapping)) {
            throw createError(
                    node,
                    "Expected a mapping for %s: entries of a key, a colon, an ordinary space and a value."
                            .formatted(description));
        }
        for (NodeTuple entry : mapping.getValue()) {
            String key = readText(entry.getKeyNode(), "a key of " + description);
            if (allowedKeys.length > 0 && !List.of(allowedKeys).contains(key)) {
                throw createError(
                        entry.getKeyNode(),
                        "The key '%s' is not supported in %s. Supported keys: %s."
                                .formatted(key, description, String.join(", ", allowedKeys)));
            }
            if (entries.put(key, entry.getValueNode()) != null) {
                throw createError(entry.getKeyNode(), "Duplicate key '%s' in %s.".formatted(key, description));
            }
        }
        return entries;
    }

    /** Returns the items of a sequence, or any other value as the only item. */
    List<Node> readItems(@Nullable Node node) {
        if (node == null || node.getTag().equals(Tag.NULL)) {
            return List.of();
        }
        return node instanceof SequenceNode sequence ? sequence.getValue() : List.of(node);
    }

    String readText(Node node, String description) {
        if (!(node instanceof ScalarNode scalar)) {
            throw createError(node, "Expected text for %s. Quote a value that contains ': '.".formatted(description));
        }
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(scalar.getValue())) {
            throw createError(node, "The text of %s contains an unpaired surrogate.".formatted(description));
        }
        return scalar.getValue();
    }

    boolean readBoolean(Map<String, Node> mapping, String key, boolean defaultValue) {
        Node node = mapping.get(key);
        if (node == null) {
            return defaultValue;
        }
        String value = readText(node, key);
        if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
            throw createError(node, "%s must be true or false, found '%s'.".formatted(key, value));
        }
        return Boolean.parseBoolean(value);
    }

    int readInteger(Map<String, Node> mapping, String key, int minimum, int maximum, int defaultValue) {
        Node node = mapping.get(key);
        if (node == null) {
            return defaultValue;
        }
        Integer value = Ints.tryParse(readText(node, key));
        if (value == null || value < minimum || value > maximum) {
            throw createError(
                    node,
                    "%s must be an integer from %d to %d, found '%s'."
                            .formatted(key, minimum, maximum, readText(node, key)));
        }
        return value;
    }

    /**
     * Returns the file line of the character at {@code offset} in the value of {@code node}. YAML folding and indentation
     * change only whitespace, so the character is found by counting the others.
     */
    int findLine(Node node, int offset) {
        int line = getLine(node.getStartMark().orElse(null));
        if (!(node instanceof ScalarNode scalar) || line > lines.size()) {
            return line;
        }
        String value = scalar.getValue();
        int remainingCount = NON_WHITESPACE.countIn(value.substring(0, Math.max(0, Math.min(offset, value.length()))));
        if (scalar.getScalarStyle() != ScalarStyle.LITERAL && scalar.getScalarStyle() != ScalarStyle.FOLDED) {
            String firstLine = lines.get(line - 1);
            int column = node.getStartMark().map(Mark::getColumn).orElse(0) + (scalar.isPlain() ? 0 : 1);
            remainingCount -= NON_WHITESPACE.countIn(firstLine.substring(Math.min(column, firstLine.length())));
        }
        int lastLine = Math.min(lines.size(), getLine(node.getEndMark().orElse(null)));
        while (remainingCount >= 0 && line < lastLine) {
            remainingCount -= NON_WHITESPACE.countIn(lines.get(line++));
        }
        return line;
    }

    Diagnostic createDiagnostic(Node node, int offset, String message) {
        return new Diagnostic(fileName, findLine(node, offset), message);
    }

    RulesException createError(Node node, String message) {
        return createError(findLine(node, 0), message);
    }

    private RulesException createError(int line, String message) {
        return new RulesException(List.of(new Diagnostic(fileName, line, message)));
    }

    /** The composer recurses once for each level, whereas the event parser does not. */
    private void checkDepth(LoadSettings settings) {
        int depth = 0;
        for (Event event : new Parse(settings).parseString(text)) {
            if (event instanceof CollectionEndEvent) {
                depth--;
            } else if (event instanceof CollectionStartEvent && ++depth > MAX_YAML_DEPTH) {
                throw createError(
                        getLine(event.getStartMark().orElse(null)),
                        "The YAML exceeds the nesting limit of %d levels.".formatted(MAX_YAML_DEPTH));
            }
        }
    }

    private static int getLine(@Nullable Mark mark) {
        return mark == null ? 1 : mark.getLine() + 1;
    }
}
