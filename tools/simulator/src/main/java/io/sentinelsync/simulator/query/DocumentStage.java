package io.sentinelsync.simulator.query;

import io.sentinelsync.core.Bytes;
import org.jspecify.annotations.Nullable;

/** A pipeline stage that handles each document independently, so it also applies to change events. */
public interface DocumentStage {
    /** Returns the transformed document, or null if the stage filters it out. */
    @Nullable
    Bytes applyTo(Bytes document);

    static DocumentStage parse(Stage stage) {
        return switch (stage.name()) {
            case "$match" -> {
                Filter filter = Filter.parse(stage.argument().asDocument());
                yield document -> filter.matchesDocument(document) ? document : null;
            }
            case "$project" -> ProjectionStage.parseProject(stage.argument().asDocument())::applyTo;
            case "$set", "$addFields" ->
                ProjectionStage.parseSet(stage.argument().asDocument())::applyTo;
            case "$unset" -> ProjectionStage.parseUnset(stage.argument())::applyTo;
            default -> throw CommandException.createUnsupported("pipeline stage", stage.name());
        };
    }
}
