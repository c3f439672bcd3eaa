package io.sentinelsync.rules;

import static java.util.stream.Collectors.joining;

import io.sentinelsync.core.ServiceException;
import java.util.List;

/** A rules file does not compile. The message has one {@code file:line: cause} line for each error. */
public final class RulesException extends ServiceException {
    private static final long serialVersionUID = 1;

    private final transient List<Diagnostic> diagnostics;

    public RulesException(List<Diagnostic> diagnostics) {
        super(
                RulesError.INVALID_RULES,
                diagnostics.stream().map(Diagnostic::toString).collect(joining("\n")));
        this.diagnostics = List.copyOf(diagnostics);
    }

    public List<Diagnostic> getDiagnostics() {
        return diagnostics;
    }
}
