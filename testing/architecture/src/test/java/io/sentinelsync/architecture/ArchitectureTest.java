package io.sentinelsync.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.PeriodicTasks;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** The modules that each module may import, besides core. A module lists only modules above it. */
    private static final ImmutableMap<String, String> ALLOWED_IMPORTS = ImmutableMap.<String, String>builder()
            .put("core", "")
            .put("bson", "")
            .put("rpc", "")
            .put("raft", "rpc")
            .put("rocksdb", "")
            .put("rules", "bson")
            .put("source", "bson")
            .put("cluster", "rpc raft rules")
            .put("stream", "rpc raft cluster")
            .put("sentinel", "rpc source cluster")
            .put("ingest", "rpc raft rules source cluster sentinel")
            .put("replicator", "rpc raft rocksdb rules source cluster stream sentinel ingest")
            .put("storage", "rpc raft rocksdb cluster stream")
            .put("gateway", "rpc rocksdb rules cluster stream sentinel storage")
            .put("control", "rpc raft rocksdb rules source cluster stream sentinel ingest replicator storage gateway")
            .put("admin", "cluster control")
            .put(
                    "server",
                    "rpc raft rocksdb rules source cluster stream sentinel ingest replicator storage gateway control admin")
            .put("cli", "rpc rules source cluster gateway control admin server raft ingest stream replicator")
            .put("simulator", "bson rpc raft rocksdb source")
            .put("localcluster", "raft stream replicator control admin simulator")
            .put("bench", "rpc raft stream admin simulator localcluster")
            .put("commands", "rules source cli simulator localcluster bench admin replicator control")
            .buildOrThrow();

    private static final Pattern WORD_SEPARATOR = Pattern.compile("[_$]|(?<=[a-z0-9])(?=[A-Z])");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(location -> !location.contains("/test-classes/") && !location.contains("-tests.jar"))
            .importPackages("io.sentinelsync");

    @Test
    void modulesImportOnlyTheirAllowedModules() {
        assertThat(CLASSES.getPackage("io.sentinelsync").getSubpackages())
                .extracting(JavaPackage::getRelativeName)
                .containsExactlyInAnyOrderElementsOf(ALLOWED_IMPORTS.keySet());
        ALLOWED_IMPORTS.forEach((module, imports) -> {
            List<String> allowed = Splitter.on(' ').splitToList("core " + module + " " + imports);
            forbidDependencies(
                    module,
                    ALLOWED_IMPORTS.keySet().stream()
                            .filter(other -> !allowed.contains(other))
                            .toList());
        });
    }

    @Test
    void onlyRaftModuleImportsRatis() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.sentinelsync.raft..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.ratis..")
                .check(CLASSES);
    }

    @Test
    void onlyMemoryBudgetSizesBuffersOfServiceFromHeap() {
        noClasses()
                .that()
                .resideOutsideOfPackages("..simulator..", "..bench..")
                .and()
                .doNotBelongToAnyOf(MemoryBudget.class)
                .should()
                .callMethod(Runtime.class, "maxMemory")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoDependencyCycles() {
        slices().matching("io.sentinelsync.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void checkerAndSimulatorShareNoProtocolLogicWithService() {
        List<String> service = List.of(
                "rules",
                "sentinel",
                "ingest",
                "replicator",
                "storage",
                "gateway",
                "control",
                "server",
                "cluster",
                "stream.feed");
        forbidDependencies("bench", service);
        forbidDependencies("simulator", service);
    }

    @Test
    void protocolClassesUseNoClockOrInputOutput() {
        noClasses()
                .that()
                .resideInAnyPackage("..replicator.protocol..", "..sentinel.protocol..")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.netty..", "org.rocksdb..", "com.mongodb..", "java.nio.file..", "io.sentinelsync.rpc..")
                .check(CLASSES);
    }

    @Test
    void periodicTasksSurviveFailures() {
        noClasses()
                .that()
                .resideOutsideOfPackage("..bench..")
                .and()
                .doNotBelongToAnyOf(PeriodicTasks.class)
                .should()
                .callMethodWhere(DescribedPredicate.describe(
                        "repeats a task on an executor",
                        call -> call.getName().matches("schedule(WithFixedDelay|AtFixedRate)")
                                && call.getTargetOwner().isAssignableTo(ScheduledExecutorService.class)))
                .check(CLASSES);
    }

    @Test
    void topLevelClassesHaveDistinctNames() {
        assertThat(CLASSES.stream()
                        .filter(JavaClass::isTopLevelClass)
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    /** The terms that replace these words are in docs/architecture.md. */
    @Test
    void identifiersContainNoRetiredWords() {
        assertThat(findIdentifiers("hubs?|lanes?|witness(es|ed)?|lineages?|advisors?"))
                .as("only a released error code keeps such a word")
                .containsExactly("io.sentinelsync.raft.RaftError.LOG_LINEAGE_MISMATCH");
        assertThat(findIdentifiers("tablets?"))
                .as("only the benchmark has tablets, because its workloads and reports name them")
                .allMatch(name -> name.startsWith("io.sentinelsync.bench."));
    }

    /** Returns the full names of the classes, fields and methods whose own name has a word that matches {@code wordRegex}. */
    private static List<String> findIdentifiers(String wordRegex) {
        Predicate<String> isRetired =
                Pattern.compile(wordRegex, Pattern.CASE_INSENSITIVE).asMatchPredicate();
        Predicate<String> hasRetiredWord =
                name -> WORD_SEPARATOR.splitAsStream(name).anyMatch(isRetired);
        return Stream.concat(
                        CLASSES.stream()
                                .filter(type -> hasRetiredWord.test(type.getSimpleName()))
                                .map(JavaClass::getName),
                        CLASSES.stream()
                                .flatMap(type -> type.getMembers().stream())
                                .filter(member -> hasRetiredWord.test(member.getName()))
                                .map(JavaMember::getFullName))
                .toList();
    }

    private static void forbidDependencies(String module, List<String> forbidden) {
        noClasses()
                .that()
                .resideInAPackage("io.sentinelsync." + module + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbidden.stream()
                        .map(name -> "io.sentinelsync." + name + "..")
                        .toArray(String[]::new))
                .check(CLASSES);
    }
}
