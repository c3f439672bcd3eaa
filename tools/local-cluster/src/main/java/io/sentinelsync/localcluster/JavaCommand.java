package io.sentinelsync.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The start of the command line of a child JVM. */
public final class JavaCommand {
    /** Only tests set these system properties, for example to enable unreleased features. A child JVM inherits them. */
    private static final String TEST_PROPERTY_PREFIX = "sentinelsync.test.";

    /** Further options of child JVMs, one per line; see journal/testing/test-cpu-time.md. */
    private static final String OPTIONS_PROPERTY = TEST_PROPERTY_PREFIX + "jvmOptions";

    /** Replaces the tests' class path, whose directories a class data sharing archive cannot have. */
    private static final String CLASS_PATH_PROPERTY = TEST_PROPERTY_PREFIX + "classPath";

    private JavaCommand() {}

    /** Returns this JVM's executable and the options of bin/jvm.options, which the build copies into this package. */
    public static List<String> createCommand() throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Resources.readLines(Resources.getResource(JavaCommand.class, "jvm.options"), UTF_8).stream()
                .filter(line -> line.startsWith("-"))
                .forEach(command::add);
        command.addAll(listTestOptions());
        return command;
    }

    /** Returns the JVM options that a child inherits from a test. Outside tests, there are none. */
    public static List<String> listTestOptions() {
        return Stream.concat(
                        System.getProperty(OPTIONS_PROPERTY, "").lines(),
                        System.getProperties().stringPropertyNames().stream()
                                .filter(name -> name.startsWith(TEST_PROPERTY_PREFIX))
                                .map(name -> "-D%s=%s".formatted(name, System.getProperty(name))))
                .toList();
    }

    /** Returns the value of a child JVM's environment variable CLASSPATH. */
    public static String getClassPath() {
        return System.getProperty(CLASS_PATH_PROPERTY, System.getProperty("java.class.path"));
    }
}
