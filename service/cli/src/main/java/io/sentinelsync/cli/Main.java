package io.sentinelsync.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.cli.rules.RulesCommand;
import io.sentinelsync.cli.status.StatusCommand;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.server.config.ConfigValues;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.time.Duration;
import java.util.Properties;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. Exit status: 0 for success, 1 for a failure, 2 for wrong usage. */
@Command(
        name = "sentinel-sync",
        description = "Replicates a document database to offline clients.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        versionProvider = Main.VersionProvider.class,
        subcommands = {
            NodeCommand.class,
            ClusterCommand.class,
            RulesCommand.class,
            StatusCommand.class,
            StreamCommand.class,
            ClientCommand.class,
            MetadataCommand.class,
            DoctorCommand.class,
            VerifyCommand.class,
            CertificatesCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        // By default the JVM keeps a name's address for 30 s and a failed lookup for 10 s, which outlasts a node's
        // move.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        Long parentPid = Long.getLong(ClusterDescriptor.PARENT_PID_PROPERTY);
        if (parentPid != null) {
            Runnable halt = () -> Runtime.getRuntime().halt(1);
            ProcessHandle.of(parentPid)
                    .ifPresentOrElse(
                            parent -> Futures.logFailure(parent.onExit().thenRun(halt)), halt);
        }
        var root = new CommandLine(new Main());
        Tools.findInstalled().ifPresent(tools -> tools.addCommands(root));
        System.exit(root.registerConverter(Duration.class, ConfigValues::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((failure, command, parsed) -> reportFailure(failure, command.getErr()))
                .execute(arguments));
    }

    private static int reportFailure(Exception failure, PrintWriter errors) {
        Throwable cause = failure instanceof UncheckedIOException
                ? requireNonNull(failure.getCause())
                : ServiceException.unwrapFailure(failure);
        if (cause instanceof ServiceException coded) {
            errors.printf("error %s: %s%n", coded.getCode(), coded.getMessage());
        } else if (cause instanceof NoSuchFileException) {
            errors.println("error: no such file: " + cause.getMessage());
        } else if (cause instanceof IllegalArgumentException) {
            errors.println("error: " + cause.getMessage());
        } else if (cause instanceof IOException) {
            errors.println("error: " + cause);
        } else {
            cause.printStackTrace(errors);
        }
        return 1;
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() throws IOException {
            var build = new Properties();
            try (InputStream input = Resources.getResource("build.properties").openStream()) {
                build.load(input);
            }
            return new String[] {
                "sentinel-sync " + build.getProperty("version"), "commit " + build.getProperty("commit")
            };
        }
    }
}
