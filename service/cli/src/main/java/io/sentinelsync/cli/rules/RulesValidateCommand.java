package io.sentinelsync.cli.rules;

import io.sentinelsync.cli.options.InputFiles;
import io.sentinelsync.rules.SyncRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "validate", description = "Compiles FILE and reports each error and warning with its line.")
public final class RulesValidateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "FILE", description = "The sync rules.")
    private Path file;

    @Option(
            names = "--database",
            paramLabel = "NAME",
            description = "The source database. Without it, every database qualifier denotes that database.")
    private String database = SyncRules.ANY_DATABASE;

    @Override
    public Integer call() throws IOException {
        SyncRules rules = InputFiles.compileRules(file, database);
        rules.getWarnings().forEach(warning -> command.commandLine().getErr().println("warning: " + warning));
        SortedSet<String> collections = new TreeSet<>(rules.getCollectionNames());
        rules.getCollectionPrefixes().forEach(prefix -> collections.add(prefix + "%"));
        command.commandLine()
                .getOut()
                .printf(
                        "The rules are valid.%nCollections: %s%nFingerprint: %s%n",
                        String.join(", ", collections), rules.getFingerprint());
        return 0;
    }
}
