package io.sentinelsync.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The start of the command line of a child JVM. */
public final class JavaCommand {
    private JavaCommand() {}

    /** Returns this JVM's executable and the options of bin/jvm.options, which the build copies into this package. */
    public static List<String> createCommand() throws IOException {
        String executable =
                Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> lines = Resources.readLines(Resources.getResource(JavaCommand.class, "jvm.options"), UTF_8);
        return Stream.concat(Stream.of(executable), lines.stream().filter(line -> line.startsWith("-")))
                .toList();
    }
}
