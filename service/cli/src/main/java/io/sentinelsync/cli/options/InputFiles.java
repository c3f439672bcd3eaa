package io.sentinelsync.cli.options;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the text files that commands take as arguments. */
public final class InputFiles {
    private static final int MAX_BYTES = 64 << 20;

    private InputFiles() {}

    public static SyncRules compileRules(Path file, String database) throws IOException {
        String text = RulesCompiler.resolveDatabases(readText(file), file.toString(), database, null);
        return RulesCompiler.compileRules(text, file.toString(), database);
    }

    /** Returns the content without a byte order mark. */
    public static String readText(Path file) throws IOException {
        checkArgument(Files.size(file) <= MAX_BYTES, "%s exceeds the size limit of %s bytes.", file, MAX_BYTES);
        try {
            return CharMatcher.is('\uFEFF').trimLeadingFrom(Files.readString(file));
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not UTF-8 text. Save it with the UTF-8 encoding.", e);
        }
    }
}
