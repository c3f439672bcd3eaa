package io.sentinelsync.control.status;

import static io.sentinelsync.control.status.Condition.Severity.CRITICAL;
import static io.sentinelsync.control.status.Condition.Severity.WARNING;

import io.sentinelsync.cluster.Slowness;
import io.sentinelsync.control.status.ClusterStatus.NodeView;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.GatewayStatistics;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the conditions of one node from its report. */
final class NodeConditions {
    private static final Duration CERTIFICATE_NOTICE_PERIOD = Duration.ofDays(14);
    private static final Duration DISK_WRITE_TIMEOUT = Duration.ofSeconds(10);

    /** Single users exceed a limit through their own data. This many on one node point to the rules or the node. */
    private static final int MIN_CRITICAL_USER_COUNT = 10;

    private final NodeView node;
    private final List<Condition> conditions = new ArrayList<>();

    private NodeConditions(NodeView node) {
        this.node = node;
    }

    static List<Condition> listConditions(NodeView node, Set<NodeId> reachableNodes, Instant now) {
        var builder = new NodeConditions(node);
        NodeReport report = node.report();
        if (report == null) {
            builder.addCondition(WARNING, Code.NODE_UNREACHABLE, "is %s.".formatted(node.state()));
        } else {
            builder.checkMembership(report, reachableNodes);
            builder.checkDisk(report);
            builder.checkSpeed(report.slowness());
            report.certificates().forEach(certificate -> builder.checkCertificate(certificate, now));
            if (report.gateway() != null) {
                builder.checkGateway(report.gateway());
            }
        }
        return builder.conditions;
    }

    static List<Condition> listRemovals(List<NodeView> nodes) {

        return nodes.stream()
                .filter(node -> node.state().equals("removing"))
                .map(
                        node -> Condition.ofNode(
                                Severity.INFO,
                                Code.NODE_REMOVING,
                                node.id(),
                                "is being removed. Keep it running until it exits. The removal waits while a group would lack a majority without it."))
                .toList();
    }

    static List<Condition> listClientsAhead(List<NodeView> nodes) {

        List<Condition> conditions = new ArrayList<>();
        for (NodeView node : nodes) {
            NodeReport report = node.report();
            if (report == null || report.gateway() == null) {
                continue;
            }
            for (GatewayStatistics.ClientsAhead clients : report.gateway().clientsAhead()) {
                conditions.add(Condition.ofNode(
                        WARNING,
                        Code.CLIENTS_AHEAD,
                        node.id(),
                        "has %d clients of ruleSet=%s that report an operation above their stream's checkpoint, such as %s with opId=%d. Their edits may stay unconfirmed. Remedy: see \"Clients are ahead of their stream\" in docs/runbook.md."
                                .formatted(
                                        clients.connectionCount(),
                                        clients.ruleSet(),
                                        Json.encode(clients.exampleUserId()).toUtf8(),
                                        clients.exampleOpId())));
            }
        }
        return conditions;
    }

    private void checkMembership(NodeReport report, Set<NodeId> reachableNodes) {
        List<NodeId> peers = report.unreachablePeers().stream()
                .filter(reachableNodes::contains)
                .toList();
        if (!peers.isEmpty()) {
            addCondition(WARNING, Code.PEER_UNREACHABLE, "cannot reach %s, which are running.".formatted(peers));
        }
        if (report.diskBlockedSeconds() >= DISK_WRITE_TIMEOUT.toSeconds()) {
            addCondition(
                    WARNING,
                    Code.NODE_RECOVERING,
                    "cannot append to its logs, because a write to its data disk has blocked for %d s. Stop no other node. Remedy: repair the disk, or stop this node so that it is replaced."
                            .formatted(report.diskBlockedSeconds()));
        } else if (report.recoveringLogCount() > 0) {
            addCondition(
                    WARNING,
                    Code.NODE_RECOVERING,
                    "is catching up on %d logs. Stop no other node until it has finished."
                            .formatted(report.recoveringLogCount()));
        }
        if (report.sourceRefusal() != null) {
            addCondition(CRITICAL, Code.SOURCE_REFUSED, "does not use the source. " + report.sourceRefusal());
        } else if (report.sourceLoginFailure() != null) {
            addCondition(
                    CRITICAL,
                    Code.SOURCE_REFUSED,
                    "cannot open a new connection to the source, so it loses the source when its open connections close. "
                            + report.sourceLoginFailure());
        }
    }

    private void checkSpeed(@Nullable Slowness slowness) {
        if (slowness == null) {
            return;
        }
        if (slowness.isCurrent()) {
            addCondition(
                    WARNING,
                    Code.NODE_SLOW,
                    "runs its timers %d ms late, unlike its peers, so it hands over its leaders. Its own clients wait longer. Remedy: raise its CPU limit, stop other load on its machine, or replace it."
                            .formatted(slowness.delayMillis()));
        } else {
            addCondition(
                    Severity.INFO,
                    Code.NODE_SLOW,
                    "was recently slower than its peers, and waits before it leads again.");
        }
    }

    private void checkDisk(NodeReport report) {
        long reserveBytes = DiskBudget.computeReserveBytes(report.totalDiskBytes());
        if (report.freeDiskBytes() < reserveBytes
                || report.freeDiskBytes() < report.totalDiskBytes() / 100.0 * report.minFreeDiskPercent()) {
            addCondition(
                    WARNING,
                    Code.DISK_NEARLY_FULL,
                    "has a data disk that is %.0f%% full, with %d MB free. Below %d MB it leads no stream, and below half of that it stops storing changes."
                            .formatted(
                                    100 - 100.0 * report.freeDiskBytes() / report.totalDiskBytes(),
                                    report.freeDiskBytes() / 1_000_000,
                                    reserveBytes / 1_000_000));
        }
    }

    private void checkCertificate(CertificateExpiry certificate, Instant now) {
        String subject = "has a certificate in %s that ".formatted(certificate.key());
        if (certificate.expiresAt().isBefore(now)) {
            addCondition(
                    certificate.key().startsWith("admin.") ? WARNING : CRITICAL,
                    Code.CERTIFICATE_EXPIRED,
                    subject + "expired at %s, so new TLS connections fail.".formatted(certificate.expiresAt()));
        } else if (certificate.expiresAt().isBefore(now.plus(CERTIFICATE_NOTICE_PERIOD))) {
            addCondition(
                    WARNING, Code.CERTIFICATE_EXPIRING, subject + "expires at %s.".formatted(certificate.expiresAt()));
        }
    }

    private void checkGateway(GatewayStatistics gateway) {
        if (!gateway.ready() && Set.of(NodeView.STARTING, NodeView.ISOLATED).contains(node.state())) {
            addCondition(
                    WARNING,
                    Code.GATEWAY_NOT_READY,
                    "accepts no clients, because it is stopping, cannot reach its cluster or lacks the keys of a JWKS URL.");
        }
        for (GatewayStatistics.JwksFailure failure : gateway.jwksFailures()) {
            addCondition(
                    failure.hasValidKeys() ? WARNING : CRITICAL,
                    Code.JWKS_UNAVAILABLE,
                    "cannot fetch the JWKS of host=%s (%s). %s"
                            .formatted(
                                    failure.host(),
                                    failure.cause(),
                                    failure.hasValidKeys()
                                            ? "Its keys expire an hour after the last successful fetch."
                                            : "It refuses the tokens that those keys signed."));
        }
        GatewayStatistics.Refusals refusals = gateway.refusals();
        if (refusals != null) {
            addCondition(
                    refusals.userCount() >= MIN_CRITICAL_USER_COUNT ? CRITICAL : WARNING,
                    Code.USERS_CANNOT_SYNC,
                    "could not resolve the buckets of %d users in the last minute, such as %s: %s"
                            .formatted(
                                    refusals.userCount(),
                                    Json.encode(refusals.exampleUserId()).toUtf8(),
                                    refusals.exampleCause()));
        }
    }

    private void addCondition(Severity severity, Code code, String predicate) {
        conditions.add(Condition.ofNode(severity, code, node.id(), predicate));
    }
}
