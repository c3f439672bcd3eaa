package io.sentinelsync.cli;

import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.StreamOptions;
import io.sentinelsync.control.verify.VerificationReport;
import io.sentinelsync.control.verify.VerificationService;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description =
                "Compares a stream's copies with each other and with the source, online. Fails if a row differs or a copy does not answer.")
final class VerifyCommand implements Callable<Integer> {
    private static final long POLL_MILLIS = 300;

    @Mixin
    private StreamOptions stream;

    @Option(names = "--replicas-only", description = "Does not scan the source.")
    private boolean replicasOnly;

    @Option(names = "--json", description = "Prints the report as JSON.")
    private boolean printsJson;

    @Override
    public Integer call() throws IOException, InterruptedException {
        AdminClient client = stream.createClient().selectLiveNode();
        VerificationReport report =
                client.startVerification(stream.resolveStream(client), new VerificationService.Options(replicasOnly));
        while (report.state() == VerificationReport.State.RUNNING) {
            Thread.sleep(POLL_MILLIS);
            report = client.fetchVerification(report.id());
        }
        if (printsJson) {
            System.out.println(Json.encode(report).toUtf8());
        } else {
            printReport(report);
        }
        return report.state() == VerificationReport.State.COMPLETE
                        && report.differenceCount() == 0
                        && report.unverifiedCopies().isEmpty()
                ? 0
                : 1;
    }

    private static void printReport(VerificationReport report) {
        report.differences().forEach(System.out::println);
        if (report.differenceCount() > report.differences().size()) {
            System.out.println("The node's log lists the remaining differences.");
        }
        report.unverifiedCopies()
                .forEach((nodeId, count) -> System.out.printf("Not verified: %d partitions on %s.%n", count, nodeId));
        if (report.failure() != null) {
            System.out.println("The verification ended early: " + report.failure());
        }
        System.out.printf(
                "Stream %s: %d differences in %d stored rows and %d source documents; %d rows changed meanwhile.%n",
                report.streamId(),
                report.differenceCount(),
                report.storedRowCount(),
                report.sourceDocumentCount(),
                report.changedRowCount());
    }
}
