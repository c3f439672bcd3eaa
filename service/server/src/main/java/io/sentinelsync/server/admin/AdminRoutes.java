package io.sentinelsync.server.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Resources;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.sentinelsync.admin.AdminMessages.Outcome;
import io.sentinelsync.admin.AdminMessages.ResnapshotConfirmation;
import io.sentinelsync.admin.AdminMessages.SourceMove;
import io.sentinelsync.admin.AdminMessages.Takeover;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.PausedStreams;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.node.Membership;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.backup.ClusterBackup;
import io.sentinelsync.control.clients.ClientQueries;
import io.sentinelsync.control.migration.DeploymentPlan;
import io.sentinelsync.control.migration.MigrationCommand;
import io.sentinelsync.control.migration.RuleSetState;
import io.sentinelsync.control.migration.RuleSets;
import io.sentinelsync.control.status.ClusterStatus;
import io.sentinelsync.control.status.NodeReporter;
import io.sentinelsync.control.status.StatusCollector;
import io.sentinelsync.control.verify.VerificationService;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.identity.SourceCommands;
import io.sentinelsync.sentinel.service.SentinelService;
import io.sentinelsync.server.admin.AdminRouter.Response;
import io.sentinelsync.storage.service.StorageAdmin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/** The routes of the admin port. docs/reference/admin-api.md is generated from the comment before each route. */
public final class AdminRoutes {
    private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(5);

    private final AdminRouter router;

    public AdminRoutes(AdminRouter router) {
        this.router = router;
    }

    /** Adds the routes that work before the node has joined. */
    public void addProcessRoutes(PrometheusMeterRegistry meters) {
        // GET /probes/liveness: Answers 200 if the process runs.
        router.addPublicRoute("GET /probes/liveness", request -> Map.of("alive", true));
        // GET /metrics: This node's Prometheus metrics. See docs/runbook.md#metrics.
        router.addRoute(
                "GET /metrics",
                request -> new Response(200, "text/plain; version=0.0.4", Bytes.fromUtf8(meters.scrape())));
        // GET /: The dashboard.
        addDashboardFile("", "index.html", "text/html");
        addDashboardFile("dashboard.css", "dashboard.css", "text/css");
        List.of("dashboard.js", "chart.js", "clients.js", "conditions.js", "dom.js", "status.js", "table.js", "user.js")
                .forEach(name -> addDashboardFile(name, name, "text/javascript"));
    }

    public void addProbeRoutes(NodeReporter reporter) {
        // GET /probes/readiness: Answers 200 if the node has rejoined its streams' logs and accepts clients. A load
        // balancer can add `?readyNodes=N`. See docs/load-balancer.md.
        router.addPublicRoute("GET /probes/readiness", request -> {
            Optional.ofNullable(request.parameters().get("readyNodes"))
                    .map(Integer::parseUnsignedInt)
                    .ifPresent(count -> reporter.recordReadyNodeCount(count, request.isAuthenticated()));
            boolean isReady = reporter.isReady();
            return Response.fromJson(isReady ? 200 : 503, Map.of("ready", isReady));
        });
        // GET /probes/startup: Answers 200 if the node has joined its cluster.
        router.addPublicRoute("GET /probes/startup", request -> Map.of("started", true));
    }

    public void addStatusRoutes(
            Metadata metadata, StatusCollector status, ClientQueries clients, SentinelService sentinel) {
        // GET /admin/status (`status --json`): The status. It works without a quorum; a starting node answers after 10
        // s without one.
        router.addRoute("GET /admin/status", request -> status.collectStatus(sentinel.getWriter()));
        // GET /admin/load: The status's `load` for every 2 s of the last 15 minutes. The metadata members keep it in
        // memory, so it outlives any one node.
        router.addRoute("GET /admin/load", request -> status.collectLoadHistory());
        // GET /admin/events (`status --events N`): The last 500 events, oldest first. They survive restarts.
        router.addRoute("GET /admin/events", request -> metadata.getView().list(ClusterEvent.TABLE));
        // GET /admin/clients?user=ID (`client inspect`): A user's connections, history and diagnosis.
        // GET /admin/clients?staleForSeconds=N&limit=N&cursor=TEXT (`client list`): A page of stale clients.
        router.addRoute("GET /admin/clients", request -> {
            Map<String, String> parameters = request.parameters();
            checkArgument(
                    parameters.containsKey("user") != parameters.containsKey("staleForSeconds"),
                    "Exactly one of the parameters user and staleForSeconds is required.");
            return parameters.containsKey("user")
                    ? status.inspectUser(request.getParameter("user"))
                    : clients.listStaleClients(
                            parseInteger(request, "staleForSeconds", 0, Integer.MAX_VALUE),
                            parameters.containsKey("limit")
                                    ? parseInteger(request, "limit", 1, ClientQueries.MAX_PAGE_SIZE)
                                    : ClientQueries.DEFAULT_PAGE_SIZE,
                            parameters.get("cursor"));
        });
    }

    private static int parseInteger(AdminRequest request, String name, int minimum, int maximum) {
        Integer value = Ints.tryParse(request.getParameter(name));
        checkArgument(
                value != null && value >= minimum && value <= maximum,
                "The parameter %s must be an integer from %s to %s.",
                name,
                minimum,
                maximum);
        return value;
    }

    public void addRuleSetRoutes(RuleSets ruleSets, StatusCollector status, SentinelService sentinel) {
        // PUT /admin/rule-sets/:name (`rules deploy`): Takes `{rules, audience?, requiredClaim?, migrate?, manual?,
        // acceptRowLoss?, migrationSeconds?, retireAfterSeconds?, shardCount?, partialCheckpoints?}`, where `audience`
        // is a string or a
        // list. Returns
        // `{streamId, version, changed, streamCreated, inPlace, warnings, message, holdReason, nextStep}`. `message`
        // says what changed, and `holdReason` is null unless the deployment is already held.
        // `?plannedMethod=` takes the `method` of a plan, and refuses a costlier one.
        router.addRoute("PUT /admin/rule-sets/:name", request -> {
            sentinel.checkOwnership();
            String name = request.getParameter("name");
            RuleSets.DeployResult result = ruleSets.deployRules(
                    name,
                    request.decodeBody(RuleSets.DeployRequest.class),
                    countConnections(status, name),
                    DeploymentPlan.Method.parseName(request.parameters().getOrDefault("plannedMethod", "migration")));
            return sentinel.awaitGenerationBump().map(result::withWarning).orElse(result);
        });
        // Not a field of the deployment, which a node of an earlier release would ignore and then deploy.
        // POST /admin/rule-sets/:name/plan (`rules deploy --dry-run`): Takes the body of a deployment and changes
        // nothing. Returns `{method, reason, holdReason, estimate}`. `method` is `unchanged`, `first-snapshot`,
        // `in-place`, `staged` or `migration`, and `estimate` is null or `{keptTables, resentTables, addedTables,
        // changedTables, removedTables, newBuckets: [{rule, tables}], scanBytes, sendBytes}`.
        // See docs/migration.md#the-plan.
        router.addRoute(
                "POST /admin/rule-sets/:name/plan",
                request -> ruleSets.planDeployment(
                        request.getParameter("name"), request.decodeBody(RuleSets.DeployRequest.class)));
        // POST /admin/rule-sets/:name/migration (`rules migrate`): Takes `{action, percent?, migrationSeconds?}`, and
        // returns `{message, holdReason, nextStep}`.
        router.addRoute("POST /admin/rule-sets/:name/migration", request -> {
            String name = request.getParameter("name");
            RuleSets.CommandResult result =
                    ruleSets.controlMigration(name, request.decodeBody(MigrationCommand.class), () -> {
                        // The command deploys rules, so it reads the source and can enable post-images there.
                        sentinel.checkOwnership();
                        return countConnections(status, name);
                    });
            return sentinel.awaitGenerationBump().map(result::withWarning).orElse(result);
        });
        // POST /admin/rule-sets/:name/confirm-restore (`rules confirm-restore`): Lets a rule set that is held after a
        // restore serve its restored rules. Returns `{message}`.
        router.addRoute("POST /admin/rule-sets/:name/confirm-restore", request -> {
            String message = ruleSets.confirmRestore(request.getParameter("name"));
            return new Outcome(sentinel.awaitGenerationBump()
                    .map(warning -> message + " " + warning)
                    .orElse(message));
        });
        // DELETE /admin/rule-sets/:name (`rules delete`): Deletes the rule set and its streams. Returns `{message}` if
        // the sentinel does not record that yet.
        router.addRoute("DELETE /admin/rule-sets/:name", request -> {
            ruleSets.deleteRuleSet(request.getParameter("name"));
            return sentinel.awaitGenerationBump()
                    .map(warning -> Map.of("message", warning))
                    .orElse(Map.of());
        });
    }

    private static int countConnections(StatusCollector status, String ruleSet) {
        return status.collectStatus(null).streams().stream()
                .filter(stream -> stream.ruleSet().equals(ruleSet))
                .mapToInt(ClusterStatus.StreamView::connectionCount)
                .sum();
    }

    public void addStreamRoutes(Metadata metadata, ReplicatorClient replicator, StorageAdmin storage) {
        // GET /admin/streams/:stream: The stream's rules text. `:stream` is an ID, or a rule set's name for its active
        // stream.
        router.addRoute("GET /admin/streams/:stream", request -> getStream(metadata, request));
        // POST /admin/streams/:stream/resnapshot (`stream resnapshot`): Starts a re-snapshot. Returns `{message}`.
        router.addRoute("POST /admin/streams/:stream/resnapshot", request -> {
            StreamRecord stream = getStream(metadata, request);
            replicator.requestResnapshot(stream.id()).join();
            return describeResult(stream, "Requested a re-snapshot. `status` shows its progress.");
        });
        // POST /admin/streams/:stream/end-reload-wait (`stream end-reload-wait`): Ends the wait for a reload, and
        // publishes the collections as they are. Returns `{message}`.
        router.addRoute("POST /admin/streams/:stream/end-reload-wait", request -> {
            StreamRecord stream = getStream(metadata, request);
            return describeResult(
                    stream,
                    replicator.endReloadWait(stream.id()).join()
                            ? "Ended the wait. It scans the dropped collections now."
                            : "Nothing changed, because it was not waiting for a reload.");
        });
        // POST /admin/streams/:stream/pause (`stream pause`): Stops the stream, or all streams of a named rule set. The
        // spools keep its events meanwhile.
        // Returns `{message}`.
        router.addRoute("POST /admin/streams/:stream/pause", request -> setPaused(metadata, replicator, request, true));
        // POST /admin/streams/:stream/resume (`stream resume`): Lets a paused stream, or those of a named rule set,
        // continue. Returns `{message}`.
        router.addRoute(
                "POST /admin/streams/:stream/resume", request -> setPaused(metadata, replicator, request, false));
        // POST /admin/streams/:stream/expire-history: Drops the resume data. A client that is behind downloads its
        // changed buckets whole.
        router.addCommand(
                "POST /admin/streams/:stream/expire-history",
                request ->
                        storage.expireHistory(getStream(metadata, request).id()).join());
    }

    private static Outcome setPaused(
            Metadata metadata, ReplicatorClient replicator, AdminRequest request, boolean shouldPause) {
        StreamRecord named = getStream(metadata, request);
        List<StreamRecord> streams = named.id().toString().equals(request.getParameter("stream"))
                ? List.of(named)
                : metadata.readLatest().join().list(StreamRecord.TABLE).stream()
                        .filter(stream -> stream.ruleSet().equals(named.ruleSet())
                                && (stream.equals(named) || !stream.sealRequested()))
                        .toList();
        return new Outcome(streams.stream()
                .map(stream -> setStreamPaused(metadata, replicator, stream, shouldPause)
                        .message())
                .collect(Collectors.joining("\n")));
    }

    private static Outcome setStreamPaused(
            Metadata metadata, ReplicatorClient replicator, StreamRecord stream, boolean shouldPause) {
        var wasPaused = new AtomicBoolean();
        metadata.update((metadataView, changes) -> {
                    wasPaused.set(PausedStreams.isPaused(metadataView, stream.id()));
                    PausedStreams.setPaused(metadataView, changes, stream.id(), shouldPause);
                })
                .join();
        if (shouldPause && !waitUntilPaused(replicator, stream)) {
            return describeResult(
                    stream,
                    "Recorded the pause, but not every shard has confirmed it. Start no load until `status` shows STREAM_PAUSED.");
        }
        if (wasPaused.get() == shouldPause) {
            return describeResult(
                    stream, "Nothing changed, because it was %s paused.".formatted(shouldPause ? "already" : "not"));
        }
        return describeResult(
                stream,
                shouldPause
                        ? "Paused it until `stream resume %s`. `status` shows how long it can wait."
                                .formatted(stream.id())
                        : "Resumed it.");
    }

    /** Returns whether every shard's leader has stopped, so that no write after the command's return is published before the resume. */
    private static boolean waitUntilPaused(ReplicatorClient replicator, StreamRecord stream) {
        long deadlineNanos = System.nanoTime() + PAUSE_TIMEOUT.toNanos();
        while (!replicator.getStatuses(stream).join().statuses().stream()
                .allMatch(status -> status.reasonCode().equals(ReplicatorError.STREAM_PAUSED.name()))) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
        return true;
    }

    private static Outcome describeResult(StreamRecord stream, String result) {
        return new Outcome(
                "Stream %s (%s, version %d): %s".formatted(stream.id(), stream.ruleSet(), stream.version(), result));
    }

    public void addVerificationRoutes(Metadata metadata, VerificationService verification) {
        // POST /admin/streams/:stream/verify (`verify`): Takes `{replicasOnly?}`, starts a verification on this node
        // and returns its report.
        router.addRoute(
                "POST /admin/streams/:stream/verify",
                request -> verification.startVerification(
                        getStream(metadata, request),
                        request.body().length() > 0
                                && request.decodeBody(VerificationService.Options.class)
                                        .replicasOnly()));
        // GET /admin/verifications/:id: The report, on the same node: `state` (`RUNNING`, `COMPLETE` or `FAILED`),
        // counts, `unverifiedCopies` and the first 1,000 `differences`.
        router.addRoute(
                "GET /admin/verifications/:id",
                request -> verification
                        .findReport(request.getParameter("id"))
                        .orElseThrow(() -> new ServiceException(
                                ServerError.NOT_FOUND,
                                "This node's last verification is not id=" + request.getParameter("id"))));
    }

    public void addBackupRoutes(ClusterBackup backup) {
        // POST /admin/backup (`cluster backup`): Writes a backup into the data directory of every replicator and
        // storage node. Returns `{name, nodeIds}`. See docs/runbook.md#backups.
        router.addRoute("POST /admin/backup", request -> backup.createBackup());
    }

    public void addClusterRoutes(Metadata metadata, EventLog events, SentinelService sentinel) {
        var restore = new MetadataRestore(metadata, sentinel);

        // POST /admin/nodes/:node/:action (`node activate`, `node drain`, `node remove`): Changes a node's lifecycle.
        // `:action` is `activate`, `drain` or `remove`.
        Map.of("activate", NodeLifecycle.ACTIVE, "drain", NodeLifecycle.DRAINING, "remove", NodeLifecycle.REMOVING)
                .forEach((action, lifecycle) -> router.addCommand("POST /admin/nodes/:node/" + action, request -> {
                    var nodeId = new NodeId(request.getParameter("node"));
                    Membership.setLifecycle(metadata, nodeId, lifecycle).join();
                    events.recordEvent(
                            ServerError.NODE_LIFECYCLE_CHANGED,
                            null,
                            "An operator set nodeId=%s to %s.".formatted(nodeId, lifecycle));
                }));
        // GET /admin/metadata (`metadata export`): Exports the rule sets. Without a quorum, the export is the node's
        // own copy, which can be stale. It then has the record `exported-without-quorum`, and the commands print a
        // warning. A starting node answers after 10 s without a quorum.
        router.addRoute(
                "GET /admin/metadata", request -> new Response(200, "application/json", restore.createExport()));
        // PUT /admin/metadata (`metadata restore`): Restores an export. `?versions=NAME=VERSION,...` selects versions.
        // See docs/runbook.md#losing-every-node.
        router.addRoute(
                "PUT /admin/metadata",
                request -> restore.restoreExport(
                        request.body(), request.parameters().getOrDefault("versions", "")));
        SourceCommands source = sentinel.createSourceCommands();
        // POST /admin/source/move (`cluster move-source`): Takes `{to}`, and returns `{message}`. See
        // docs/runbook.md#moving-or-renaming-the-database.
        router.addRoute(
                "POST /admin/source/move",
                request -> new Outcome(
                        source.moveSource(request.decodeBody(SourceMove.class).to())));
        // POST /admin/source/confirm-resnapshot (`cluster confirm-resnapshot`): Takes `{database}`, and returns
        // `{message}`. See docs/runbook.md#the-streams-report-source_empty.
        router.addRoute(
                "POST /admin/source/confirm-resnapshot",
                request -> new Outcome(source.confirmResnapshot(
                        request.decodeBody(ResnapshotConfirmation.class).database())));
        // POST /admin/take-over (`cluster take-over`): Takes `{force?}`, makes this cluster the owner of the source
        // and returns the new epoch.
        router.addRoute(
                "POST /admin/take-over",
                request -> sentinel.takeOverSource(
                        SentinelEpoch.NONE,
                        request.body().length() > 0
                                && request.decodeBody(Takeover.class).force()));
    }

    /** Resolves the parameter {@code stream}: a stream ID, or a rule set's name for its active stream. */
    private static StreamRecord getStream(Metadata metadata, AdminRequest request) {
        String name = request.getParameter("stream");
        MetadataView metadataView = metadata.readLatest().join();
        return metadataView
                .get(StreamRecord.TABLE.getKey(name))
                .or(() -> RuleSetState.findIn(metadataView, name).map(RuleSetState::active))
                .orElseThrow(() -> new ServiceException(
                        ServerError.NOT_FOUND, "\"%s\" is neither a stream ID nor a rule set.".formatted(name)));
    }

    private void addDashboardFile(String path, String fileName, String mediaType) {
        try {
            var response = new Response(
                    200,
                    mediaType + "; charset=utf-8",
                    Bytes.wrap(Resources.toByteArray(Resources.getResource("dashboard/" + fileName))));
            router.addPublicRoute("GET /" + path, request -> response);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
