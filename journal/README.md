# Design journal

Each entry records one decision, measurement or bug: the problem, the options that were tried with their numbers, and what failed.
Entries describe the project as it was when they were written. The [manual](../README.md#documentation) describes it as it is.

Put a new entry into the directory of its topic, and add it to this index.

## Decisions and measurements

### The source and the sentinel

- [A check after every bump](source/check-after-bump.md)
- [Which database a node may use](source/database-identity.md)
- [Fitting the adapter to the DocumentDB engine and to long oplog scans](source/documentdb-engine.md)
- [The writer follows a bump with its round](source/follow-up-rounds.md)
- [The sentinel records generations of the metadata](source/metadata-generations.md)
- [The filter and the parts of a MongoDB cursor](source/mongodb-cursor-filter.md)
- [One cursor on several sockets](source/pipelined-cursor.md)
- [Excluding early answers from read-time images](source/read-time-images.md)
- [One round of reads before the bump](source/rounds.md)
- [Sentinel writer and repair](source/sentinel-writer.md)
- [Several databases of one deployment](source/several-databases.md)
- [Sharded MongoDB](source/sharded-mongodb.md)
- [The latency of a sharded source](source/sharded-source-latency.md)
- [Scans of a slow source](source/slow-source-scans.md)
- [Source adapter](source/source-adapter.md)
- [Leaving the source alone, and changes that have no event](source/source-guest.md)
- [Choosing a member of the source](source/source-members.md)
- [Fences: bounding a stream without reading its log](source/stream-fences.md)

### Ingest, streams and snapshots

- [Why a stream that had fallen behind stayed behind](replication/backlog-recovery.md)
- [Bulk updates](replication/bulk-updates.md)
- [A changeover between two distant bumps](replication/changeover-without-bumps.md)
- [Feeds](replication/feeds.md)
- [The limits of a first snapshot, and a run with 233 GB](replication/first-snapshot.md)
- [Ingest: evidence instead of timers](replication/ingest-evidence.md)
- [Ingest: two cursors and three spools](replication/ingest.md)
- [Repairing one key instead of scanning its collection](replication/key-repair.md)
- [Memory for items that exceed a stream shard's share](replication/oversized-items.md)
- [What the `spool` stage consists of at the peak](replication/poll-window.md)
- [Moving the rest of a range to further channels](replication/range-moves.md)
- [One timer for the reload wait](replication/reload-timer.md)
- [A drop can be the start of a reload](replication/reload-wait.md)
- [Replication protocol and its simulation](replication/replication-protocol.md)
- [Snapshot and catch-up throughput](replication/replication-throughput.md)
- [A restarted reader, and its stand-in](replication/restarted-reader.md)
- [Queries of a scan](replication/scan-queries.md)
- [Scoped snapshots, and one scan on all nodes](replication/shared-scans.md)
- [One spool poll for all streams of a node](replication/shared-spool-reads.md)
- [Where the `spool` stage goes, and what limits one stream](replication/spool-latency.md)
- [From a spool to a leader: a window of reads](replication/spool-window.md)
- [A stream's lag](replication/stream-lag.md)
- [The log with its feeds and replicas under faults](replication/stream-log-faults.md)
- [Controlling a stream that has shards](replication/stream-shard-control.md)
- [Stream shards: what a shard's leader does](replication/stream-shards.md)

### Storage, disk and memory

- [Memory with many streams, large streams and large buckets](storage/bounded-memory.md)
- [One budget for the disk](storage/disk-budget.md)
- [One memory budget](storage/memory-budget.md)
- [Read leases](storage/read-leases.md)
- [Refilling an empty node](storage/repair-rate.md)
- [Compressing each row once](storage/row-compression.md)
- [The scrubber](storage/scrubber.md)
- [Compaction and partition copies](storage/storage-compaction-and-copies.md)
- [The CPU and disk cost of storage and of the document index](storage/storage-cost.md)
- [Storage lag](storage/storage-lag.md)
- [Storage layout](storage/storage-layout.md)
- [The write path of storage and of the document index](storage/storage-write-path.md)
- [The speed of `verify`](storage/verify-speed.md)

### Raft, membership and operations

- [One budget for background work](cluster/background-budget.md)
- [A backup of a running cluster](cluster/backup.md)
- [Cluster identity, and checkpoint IDs after a loss](cluster/cluster-identity.md)
- [Feature levels and the RPC greeting](cluster/feature-levels.md)
- [Health from what clients experience](cluster/health-conditions.md)
- [Leaders on overloaded nodes](cluster/leaders-under-overload.md)
- [The log's stalls, and the `raft` stage of a busy stream](cluster/log-latency.md)
- [A minimum feature level](cluster/minimum-feature-level.md)
- [One mistyped command](cluster/operator-mistakes.md)
- [Ratis over the cluster RPC](cluster/raft-transport.md)
- [Messages, wake-ups and threads of the logs](cluster/raft-wake-ups.md)
- [Which overrides of Ratis stay](cluster/ratis-overrides.md)
- [The restart rule](cluster/restart-rule.md)
- [The time from a restart of all nodes to the first client](cluster/restart-time.md)
- [Head reads share the next log entry](cluster/shared-leadership-proofs.md)
- [Nodes that are slower than their peers](cluster/slow-nodes.md)

### Gateways, clients and the load balancer

- [Holding connects instead of refusing them](gateway/admission-queue.md)
- [Batching the work of reconnections, and the cost of waiting clients](gateway/batched-connects.md)
- [Limits on one client](gateway/client-limits.md)
- [Reading a stream that has several shards](gateway/common-checkpoint-reads.md)
- [The cost of reconnections, and isolation](gateway/cost-of-reconnections.md)
- [Failover as an SDK sees it](gateway/failover.md)
- [Fan-out, pacing and the cost of RPC](gateway/fan-out.md)
- [The CPU cost of one checkpoint on a gateway](gateway/gateway-checkpoint-cost.md)
- [Memory and CPU per tablet](gateway/gateway-cost.md)
- [Isolation in the gateway, and the cost of gateways and RPC](gateway/gateway-isolation.md)
- [One algorithm for live checkpoints and catch-up](gateway/gateway-state-machine.md)
- [Disconnecting clients only while other nodes can take them](gateway/load-balancer.md)
- [Overload and other workloads](gateway/overload.md)
- [Partial checkpoints](gateway/partial-checkpoints.md)
- [A gateway that cannot reach a stream's leader](gateway/partial-partitions.md)
- [Detecting a failed node while the network is congested](gateway/probes-under-congestion.md)
- [Listing stale clients](gateway/stale-clients.md)
- [WebSocket compression](gateway/websocket-compression.md)

### Rules and deployments

- [A bucket's name stands for its content](rules/bucket-names.md)
- [Holding bad deployments, and serving beside a broken stream](rules/deployment-safety.md)
- [Invalid UTF-8 in documents](rules/invalid-utf8.md)
- [The migration controller](rules/migration-controller.md)
- [One requested deployment](rules/requested-deployment.md)
- [Rules compiler](rules/rules-compiler.md)
- [Changing rules in place](rules/rules-in-place.md)
- [Staging large changes of the rules](rules/staged-rules.md)
- [A version is its rules, audience and claim](rules/version-is-one-value.md)

### Measurements of the whole system

- [The baseline](measurements/baseline.md)
- [A lost zone and a restart of all nodes, at a small scale](measurements/collapse-at-small-scale-0.7.md)
- [The tail of a confirmation](measurements/confirmation-path.md)
- [Copies and messages at the peak](measurements/copies-and-messages.md)
- [What the fixes of 0.7 cost](measurements/cost-of-fixes-0.7.md)
- [The cost of the path from an event to the disks](measurements/event-to-disk.md)
- [Failures at the peak](measurements/failures-at-peak.md)
- [Fixed CPU costs and the stages of a confirmation](measurements/fixed-costs.md)
- [The peak load on separate machines](measurements/full-scale.md)
- [Where the cores go at a small load](measurements/idle-and-small-load-profile.md)
- [JVM options](measurements/jvm-options.md)
- [The peak against MongoDB](measurements/mongodb-at-peak.md)
- [The peak after the changes of release 0.3.0](measurements/peak-0.3.md)
- [The peak after the changes of release 0.4.0](measurements/peak-0.4.md)
- [Comparison with the PowerSync service](measurements/peer-comparison.md)
- [The figures of releases 0.1.0 and 0.2.0](measurements/performance-0.2.md)
- [Figures of release 0.4.0 and earlier that were not measured again](measurements/performance-0.4.md)
- [Release 0.6.0 against its targets](measurements/release-0.6.md)
- [Tail latency at a tenth of the peak](measurements/tail-at-one-tenth.md)
- [Traces that blamed the wrong stage](measurements/trace-stages.md)
- [Messages, wake-ups and collector threads](measurements/wake-ups.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)
- [Release 0.6 on many machines, and 2 TB](measurements/release-0.6-at-scale.md)
- [Release 0.7 on many machines](measurements/release-0.7-at-scale.md)

### Tests and tools

- [The checker and the load generator](testing/checker.md)
- [The updater, gateways and clients in the seeded simulation](testing/simulation-of-whole-cluster.md)
- [The simulator at the peak](testing/simulator-at-peak.md)
- [The simulated source](testing/simulator.md)
- [The integration tests' JVMs use C1 and a class archive](testing/test-cpu-time.md)
- [`bin/test` runs three Maven processes](testing/test-schedule.md)
- [The tests on two cores](testing/tests-on-two-cores.md)

### Reviews and independent checks

- [Explicit dependencies and a typed admin client](reviews/explicit-dependencies-and-typed-admin-client.md)
- [Fault campaign](reviews/fault-campaign.md)
- [Independent check of release 0.3.0](reviews/independent-check-0.3.md)
- [Independent check of release 0.4.0](reviews/independent-check-0.4.md)
- [The recorded checks of 0.6.0](reviews/independent-check-0.6.md)
- [The recorded check of 0.5.0](reviews/independent-check-0.5.md)
- [Independent check after spools and shared snapshots](reviews/independent-check-ingest.md)
- [Independent check of the promises](reviews/independent-check.md)
- [Review against the libraries](reviews/library-review.md)
- [Maintainability review](reviews/maintainability-review.md)
- [One BSON scanner](reviews/one-bson-scanner.md)
- [The earlier checks' scripts on 0.6](reviews/reproductions-0.6.md)
- [Review of the tests that release 0.5.0 changed](reviews/review-of-changed-tests-0.5.md)
- [Review of the tests that changed in 0.6](reviews/review-of-changed-tests-0.6.md)
- [The fixes of 0.7, and the tests that they changed](reviews/review-of-changed-tests-0.7.md)
- [Mechanisms that were written several times](reviews/shared-mechanisms.md)

## Bugs

### The source and the sentinel

- [A database that `addShard` brought was missing from answered checkpoints](bugs/source/bug-added-shard-brings-database.md)
- [On DocumentDB, answers waited for a scan while the status was healthy](bugs/source/bug-answers-await-scan-unreported.md)
- [A bulk insert into a sharded collection stopped confirmations for minutes](bugs/source/bug-bulk-insert-stalls-lookups.md)
- [On DocumentDB, a rename that was followed by 1,000 inserts was answered early](bugs/source/bug-bulk-load-exemption-answered-early.md)
- [Open: on DocumentDB, cascading deletes can cause a needless rescan](bugs/source/bug-cascading-deletes-rescan.md)
- [Status stayed healthy after the source's password changed](bugs/source/bug-changed-password-is-not-reported.md)
- [On DocumentDB, a checkpoint shows dropped rows beside later writes](bugs/source/bug-checkpoint-shows-dropped-rows.md)
- [A restart of all nodes could re-snapshot every stream](bugs/source/bug-clock-fence-at-ceiling.md)
- [On DocumentDB, a deeply nested `_id` stalled the cursor](bugs/source/bug-deep-key-stalls-rename-detection.md)
- [On DocumentDB, deletes under a temporary name and writes under a reused one were lost](bugs/source/bug-delete-under-temporary-name.md)
- [`doctor` missed an unavailable config server and a read preference that a source shard could not satisfy](bugs/source/bug-doctor-checks-only-mongos.md)
- [`doctor` passed on a database of another cluster](bugs/source/bug-doctor-ignores-source-owner.md)
- [A drop after the second check for lost data emptied the clients](bugs/source/bug-drop-before-publication.md)
- [On DocumentDB, dual writes after a collection swap restarted the scan at every batch](bugs/source/bug-dual-writes-restart-scan.md)
- [A server parameter of the source shards can make answers early (open)](bugs/source/bug-early-commit-acknowledgement.md)
- [A sentinel that was edited while no cursor was open was never repaired](bugs/source/bug-edited-sentinel-without-cursor.md)
- [A checkpoint of a sharded source can show a write without one that preceded it (open)](bugs/source/bug-effect-without-cause.md)
- [`$out` went unnoticed if the key that it kept was now outside the rules](bugs/source/bug-excluded-insert.md)
- [Status shows a reader 8 s behind while it is minutes behind](bugs/source/bug-failed-sentinel-read-resets-lag.md)
- [A bump that matched nothing counted as damage](bugs/source/bug-false-sentinel-damage.md)
- [A crash of MongoDB caused a false `SOURCE_EMPTY`](bugs/source/bug-false-source-empty.md)
- [On DocumentDB, writes were lost if several collections or renames shared a temporary name](bugs/source/bug-further-uses-of-temporary-names.md)
- [`loadBalanced=true` ended `doctor` and every stream with a NullPointerException](bugs/source/bug-load-balanced-uri.md)
- [The lookup of duplicate IDs scans a clustered collection (open)](bugs/source/bug-lookup-scans-clustered-collection.md)
- [One doubtful document stopped all confirmations for the scan of its collection](bugs/source/bug-marks-restart-scan.md)
- [A low `maxStalenessSeconds` started a node whose reader could not work](bugs/source/bug-max-staleness-fails-readers.md)
- [On MongoDB 6.0, the service made `mongorestore --drop` abort](bugs/source/bug-mongorestore-aborts-on-sentinel.md)
- [`cluster move-source` ignored nodes that did not answer](bugs/source/bug-move-ignores-silent-nodes.md)
- [The procedure for a move allowed early answers](bugs/source/bug-move-procedure-omits-backend.md)
- [A move to an incomplete copy removed most rows without a hold](bugs/source/bug-move-to-incomplete-copy.md)
- [A node repaired the sentinel of a copy that only its new sockets reached](bugs/source/bug-new-sockets-reach-copy.md)
- [One node that reached a copy of the database made every answer early](bugs/source/bug-node-routed-to-copy.md)
- [On DocumentDB, a `$out` during a scan left removed rows in answered checkpoints](bugs/source/bug-out-during-scan.md)
- [Limits of one transaction applied to a whole outage](bugs/source/bug-outage-is-one-interval.md)
- [No node reached a rebuilt replica set, or used a recreated user](bugs/source/bug-outdated-driver-clients.md)
- [Enabling post-images failed the application's `$out`](bugs/source/bug-post-images-fail-out.md)
- [Post-images were never enabled on a collection under steady updates](bugs/source/bug-post-images-never-enabled.md)
- [One prepared transaction holds all checkpoints of a sharded source (open)](bugs/source/bug-prepared-transaction-holds-checkpoints.md)
- [On DocumentDB, a replicated queue halved the tolerated lag](bugs/source/bug-queue-doubles-lag.md)
- [Read-time images: an outdated read verified sentinel events, and a checkpoint can be torn](bugs/source/bug-read-time-images.md)
- [A DocumentDB source that was rebuilt with its sentinel stalled every stream](bugs/source/bug-rebuild-keeps-sentinel.md)
- [A reconnection to the source could deadlock a reader's node](bugs/source/bug-reconnection-deadlocks-reader.md)
- [A node that reconnected to a copy answered one request early](bugs/source/bug-reconnection-to-copy.md)
- [A refused node verified itself once its peers had failed](bugs/source/bug-refused-node-verifies-itself.md)
- [Refused nodes stopped a healthy one after a restart of the source](bugs/source/bug-refused-nodes-block-verification.md)
- [On DocumentDB, a reinserted reference key hid a `$out` from an answer](bugs/source/bug-reinserted-reference-key.md)
- [On DocumentDB, a rename and an update hid a `$out` from an answer](bugs/source/bug-rename-after-out.md)
- [On DocumentDB, a recreated collection lost its writes under a temporary name](bugs/source/bug-rename-after-recreation.md)
- [On DocumentDB, writes to a collection that was renamed and renamed back were lost](bugs/source/bug-rename-and-back.md)
- [On DocumentDB, a brief rename during a snapshot lost a range of rows](bugs/source/bug-rename-during-read.md)
- [The writer installed a reported epoch in a copy](bugs/source/bug-reported-epoch-installed-in-copy.md)
- [A displaced cluster took the database back after a restart](bugs/source/bug-restart-forgets-owner.md)
- [`mongorestore --drop` emptied the clients](bugs/source/bug-restore-empties-clients.md)
- [A restore of the data without the sentinel leaves stale rows (assumption A4)](bugs/source/bug-restore-without-sentinel.md)
- [The restore of a source shard without the sentinel goes unnoticed (open)](bugs/source/bug-restored-shard.md)
- [The resync of a secondary made a reader discard its position](bugs/source/bug-resynced-member-lacks-post-images.md)
- [On MongoDB 6.0, a drop or rename that was rolled back during a scan removed rows](bugs/source/bug-rolled-back-drop-during-scan.md)
- [Rounds assumed more than MongoDB's manual says](bugs/source/bug-rounds-contradict-manual.md)
- [A scan recreated a dropped database on a sharded source](bugs/source/bug-scan-recreates-dropped-database.md)
- [On DocumentDB, short-lived unreplicated collections stopped all confirmations](bugs/source/bug-scratch-collections-stall.md)
- [A replica set that had become a shard was still replicated](bugs/source/bug-shard-accepted-as-replica-set.md)
- [A source shard's skip of unreplicated writes was restarted, and a long one never ended](bugs/source/bug-shard-skip-restarts.md)
- [`dropDatabase` on a sharded source emptied the clients without `SOURCE_EMPTY`](bugs/source/bug-sharded-drop-database.md)
- [Enabling post-images on a sharded collection blocked the application's writes](bugs/source/bug-sharded-post-images-block-writes.md)
- [An answer lacks a collection that was renamed into the rules and soon dropped](bugs/source/bug-short-lived-renamed-collection.md)
- [A source shard whose majority writes took over 750 ms stopped all confirmations](bugs/source/bug-slow-majority-stops-rounds.md)
- [A verified node used sockets that led to a copy](bugs/source/bug-sockets-to-original-and-copy.md)
- [Timed-out writes exhausted the source's connections](bugs/source/bug-source-connection-leak.md)
- [Standard options of the source URI stopped the node](bugs/source/bug-source-uri-options.md)
- [One stalled rule set blocked the repair of the sentinel](bugs/source/bug-stalled-rule-set-blocks-repair.md)
- [A cluster that took its source back served its old checkpoint](bugs/source/bug-takeover-serves-old-checkpoint.md)
- [On DocumentDB, writes under a reused or selected temporary name were lost](bugs/source/bug-temporary-name-reuse.md)
- [Frozen connections stalled streams long after the fault](bugs/source/bug-timeouts-grow-with-frozen-sockets.md)
- [On DocumentDB, two update passes under a temporary name were lost](bugs/source/bug-two-passes-under-temporary-name.md)
- [Bumps without acknowledgements starved later requests](bugs/source/bug-unacknowledged-bumps-starve-stamps.md)
- [Limit: on DocumentDB, some reversed renames are not detected, and a dropped copy is mistaken for one](bugs/source/bug-undetected-reversed-renames.md)
- [One rule set's unreadable database kept the sentinel from being repaired](bugs/source/bug-unreadable-database-blocks-repair.md)
- [On DocumentDB, a request that followed a drop, `$out` or a new shard was answered early](bugs/source/bug-unreported-removal-answered-early.md)
- [On DocumentDB, an update just before `$out` allowed an early answer](bugs/source/bug-update-hides-out.md)
- [On DocumentDB, updates hid a rename into the rules from an answer](bugs/source/bug-update-hides-rename-into-rules.md)
- [A view that took the name of a wildcard's collection made the re-snapshot loop](bugs/source/bug-view-replaces-wildcard-collection.md)
- [A wrong clock at a takeover lowered later checkpoints](bugs/source/bug-wrong-clock-at-takeover.md)

### Ingest, streams and snapshots

- [A reply that was still arriving counted as silence](bugs/replication/bug-arriving-reply-counts-as-silence.md)
- [A document in over about 20,000 buckets is rejected, although 100,000 array elements are allowed](bugs/replication/bug-bucket-count-of-document-undocumented.md)
- [A snapshot omitted documents of a clustered collection with a collation](bugs/replication/bug-clustered-collation-scan.md)
- [Raft snapshots spread a damaged index block to every member](bugs/replication/bug-damaged-index-spreads.md)
- [A failed write of the document index stopped the node](bugs/replication/bug-failed-index-write-stops-node.md)
- [A job that kept dropping one collection turned off the reload wait for all](bugs/replication/bug-job-turns-off-reload-wait.md)
- [The key filters of many stream shards filled the heap](bugs/replication/bug-key-filters-exhaust-heap.md)
- [Large documents ended nodes with several stream shards](bugs/replication/bug-large-documents-exhaust-heap-with-shards.md)
- [A backlog of large documents stopped confirmations on a slow link](bugs/replication/bug-large-replies-fill-slow-link.md)
- [A fixed latency reduced every read of a scan to 32 documents](bugs/replication/bug-latency-shrinks-reads.md)
- [Streams searched a large segment from its start for each block](bugs/replication/bug-linear-search-in-segment.md)
- [A lower bound that no epoch reached stalled every stream](bugs/replication/bug-lower-bound-above-every-epoch.md)
- [A paused or stalled stream kept a no-op entry for every connection](bugs/replication/bug-paused-stream-keeps-no-ops.md)
- [After a start without a quorum, a restart of the source caused a re-snapshot](bugs/replication/bug-reconnection-without-quorum-deletes-spool.md)
- [A reader that was reading an outage's backlog counted as failing](bugs/replication/bug-recovered-reader-counts-as-failing.md)
- [A rejected document could cause a false `RESUME_MISMATCH`](bugs/replication/bug-rejected-document-changes-digest.md)
- [The reload wait stops confirmations for hours, or ends during a load](bugs/replication/bug-reload-wait-guesses-wrong.md)
- [A snapshot's estimate said 1 to 10 s for six minutes](bugs/replication/bug-remaining-time-ignores-slow-end.md)
- [A repeated or omitted event left an old version](bugs/replication/bug-repeated-event-in-open-cursor.md)
- [`StreamResnapshotting` missed a short re-snapshot under a new leader](bugs/replication/bug-resnapshot-alert-missed.md)
- [A re-snapshot under the peak's writes crawled through its last range](bugs/replication/bug-resnapshot-crawls-behind-inserts.md)
- [A re-snapshot of one collection waited for the background scan of another](bugs/replication/bug-resnapshot-waits-for-background-scan.md)
- [A node that restarted without a metadata quorum started no reader](bugs/replication/bug-restart-without-quorum-starts-no-reader.md)
- [A restarted shard deleted the last common checkpoint](bugs/replication/bug-restarted-shard-deletes-common-checkpoint.md)
- [After a restore, the client of a later stream got a lower checkpoint](bugs/replication/bug-restored-metadata-lacks-stream.md)
- [A resumed stream publishes the load that its pause enclosed in parts](bugs/replication/bug-resume-publishes-paused-load.md)
- [One `_id` with a repeated field name stalled a snapshot](bugs/replication/bug-scan-stalls-at-malformed-id.md)
- [A scan waited for a worker without metadata](bugs/replication/bug-scan-waits-for-worker-without-metadata.md)
- [Two restarts of the source caused a re-snapshot while most replicators were down](bugs/replication/bug-second-source-restart-deletes-spool.md)
- [Two clients with the same buckets could show different rows](bugs/replication/bug-shards-share-operation-ids.md)
- [One slow event stopped a stream](bugs/replication/bug-slow-event-stall.md)
- [A change in place queued behind another stream's re-snapshot](bugs/replication/bug-small-change-queues-behind-resnapshot.md)
- [A snapshot did not end while inserts with ascending keys outran its scan](bugs/replication/bug-snapshot-follows-inserts.md)
- [A reader split and joined its cursor without end](bugs/replication/bug-split-cursor-loop.md)
- [A stream waited for a lost spool without end](bugs/replication/bug-spool-awaited-without-end.md)
- [A stream's own backlog kept it in `DISK_FULL`](bugs/replication/bug-spool-backlog-stalls-streams.md)
- [Spools counted a copy that omitted a stream's collections](bugs/replication/bug-spool-copies-ignore-collections.md)
- [A leaving spool was deleted before its successors had reached it](bugs/replication/bug-spool-leaves-before-copy.md)
- [Spools purge the events of a position that no leader has reported](bugs/replication/bug-spools-purge-unreported-position.md)
- [A stale secondary prevented a re-snapshot](bugs/replication/bug-stale-member-prevents-resnapshot.md)
- [A moved source got the previous server's token](bugs/replication/bug-token-of-earlier-epoch.md)
- [Each scanning shard could remember 200,000 keys, whatever the heap](bugs/replication/bug-touched-keys-multiply-with-shards.md)
- [A spool served the events of a copy once a later connection was verified](bugs/replication/bug-unverified-events-served-later.md)

### Storage, disk and memory

- [Feed windows and lookup pages in transit were outside the memory budget](bugs/storage/bug-buffers-outside-memory-budget.md)
- [A busy bucket exhausted the heap at the end of a partition copy](bugs/storage/bug-busy-bucket-during-copy.md)
- [A follower that caught up filled a small disk and stopped](bugs/storage/bug-catch-up-fills-disk.md)
- [All storage nodes stopped after a re-snapshot on a lagging source](bugs/storage/bug-checkpoint-within-span-stops-nodes.md)
- [An interrupted download of old rows started again](bugs/storage/bug-first-download-of-old-rows.md)
- [A flush of storage filled a small disk, and the node stopped](bugs/storage/bug-flush-fills-disk.md)
- [A restart on a full disk deleted the Raft log](bugs/storage/bug-full-disk-discards-log.md)
- [With full disks, the last checkpoint can be in one storage copy only](bugs/storage/bug-full-disks-leave-one-storage-copy.md)
- [A large row made every throttled copy session time out](bugs/storage/bug-large-row-in-throttled-copy.md)
- [The only storage node could restart without that role](bugs/storage/bug-last-storage-node-drops-role.md)
- [A storage node that started late after a restart had to copy its partitions again](bugs/storage/bug-late-storage-node-is-recopied.md)
- [One node's full disk exhausted the other nodes' heaps](bugs/storage/bug-log-for-storage-exhausts-heap.md)
- [A long flush interval stalled a healthy cluster](bugs/storage/bug-long-flush-interval-stalls.md)
- [A founder's old disk made the intact nodes discard their storage](bugs/storage/bug-old-founder-discards-storage.md)
- [While one stream shard scanned or stalled, the others kept every version](bugs/storage/bug-other-shards-keep-every-version.md)
- [A node that copied partitions from release 0.1.0 or 0.2.0 exited at every start](bugs/storage/bug-partition-copy-from-earlier-release.md)
- [A download that resumed after a restore lacked rows](bugs/storage/bug-resumed-download-after-restore.md)
- [The log that was kept for a stopped member grew the heap outside the budget](bugs/storage/bug-retained-log-grows-heap.md)
- [A gateway's recent rows kept their whole log entries on the heap](bugs/storage/bug-rows-retain-log-entries.md)
- [The scrubber never left a busy queue](bugs/storage/bug-scrubber-stuck-in-queue.md)
- [A client on a slow link completed no checkpoint while its rows changed faster than the link](bugs/storage/bug-slow-download-never-completes.md)
- [The end of an ordinary snapshot was reported as `STORAGE_LAGGING`](bugs/storage/bug-snapshot-end-reports-storage-lag.md)
- [Updates during a re-snapshot filled the disk that it needed](bugs/storage/bug-snapshot-keeps-every-version.md)
- [A user who was granted a bucket could download its replaced and deleted rows](bugs/storage/bug-superseded-rows-reach-new-reader.md)
- [`verify` filled the disk](bugs/storage/bug-verification-fills-disk.md)
- [The faster `verify` exhausted a small heap](bugs/storage/bug-verify-exhausts-heap.md)
- [`verify` reported false differences](bugs/storage/bug-verify-reports-absent-documents.md)
- [`verify` could not find documents that the snapshot's scan omits](bugs/storage/bug-verify-shares-snapshot-scan.md)
- [`verify` never finished on a large collection](bugs/storage/bug-verify-time-limit.md)
- [A deleteMany of documents in many buckets exhausted the leader's heap](bugs/storage/bug-wide-documents-deleted.md)
- [A drop of documents in many buckets exhausted each leader's heap](bugs/storage/bug-wide-documents-dropped.md)
- [An insertMany or updateMany of documents in many buckets exhausted the leader's heap](bugs/storage/bug-wide-documents-written.md)

### Raft, membership and operations

- [After a restore of the nodes and the source, an answer could be below a client's checkpoint](bugs/cluster/bug-answer-below-recovery-bound.md)
- [Replacing the authority disconnected every client](bugs/cluster/bug-authority-replacement-disconnects-clients.md)
- [Status was healthy while a node's disk blocked every write](bugs/cluster/bug-blocked-disk-not-reported.md)
- [Reconnecting clients delay heartbeats, and groups lose their quorum](bugs/cluster/bug-client-load-delays-heartbeats.md)
- [`doctor` committed a second heap beside the running node](bugs/cluster/bug-commands-commit-node-heap.md)
- [A configuration error printed a secret](bugs/cluster/bug-configuration-error-prints-secret.md)
- [One cut link to the metadata's leader stopped a stream or a gateway](bugs/cluster/bug-cut-link-to-metadata-leader.md)
- [A damaged file beside the Raft log caused a crash loop](bugs/cluster/bug-damaged-raft-side-files.md)
- [A node that had lost its source to another cluster served old data](bugs/cluster/bug-displaced-node-serves-old-data.md)
- [Restarting one of two replicators without that role stopped the stream](bugs/cluster/bug-dropped-replicator-role.md)
- [A node of 0.4.0 ignored `metadata restore --rules-version`](bugs/cluster/bug-earlier-node-ignores-version.md)
- [A candidate could lead a term in which it had no votes](bugs/cluster/bug-election-with-stale-votes.md)
- [A node that never became a voter blocked all later membership changes](bugs/cluster/bug-failed-joiner-blocks-growth.md)
- [A failed renewal deleted the certificate and its key](bugs/cluster/bug-failed-renewal-deletes-certificate.md)
- [One user, or a stream without users, fired a critical alert](bugs/cluster/bug-false-critical-alerts.md)
- [The status reported `NO_QUORUM` for a cluster that had one](bugs/cluster/bug-false-no-quorum.md)
- [A flipped bit truncated a sole voter's log](bugs/cluster/bug-flipped-bit-truncates-log.md)
- [A founder could end with another history ID than its followers](bugs/cluster/bug-founders-with-different-history-ids.md)
- [During `DISK_FULL`, connecting clients got 503 instead of the last checkpoint](bugs/cluster/bug-full-follower-blocks-connections.md)
- [Slow nodes keep handing every group to a node that cannot call its peers](bugs/cluster/bug-hand-over-to-node-that-cannot-dial.md)
- [One lost message stalled a Raft snapshot for ten minutes](bugs/cluster/bug-lost-raft-snapshot-message.md)
- [Five misleading statements in status and the dashboard](bugs/cluster/bug-misleading-status-messages.md)
- [Members that missed a replacement elect no leader with the new member](bugs/cluster/bug-missed-replacement-blocks-election.md)
- [A log without any configuration resumed as if all members had answered](bugs/cluster/bug-missing-configuration-file.md)
- [`node remove` never returned with the URL of the removed node](bugs/cluster/bug-node-remove-never-returns.md)
- [Old disks lowered checkpoints](bugs/cluster/bug-old-disks-lower-checkpoints.md)
- [A founder's old disk overrode the intact majority](bugs/cluster/bug-old-founder-overrides-majority.md)
- [After a restart of all nodes, overloaded members keep replacing their leaders](bugs/cluster/bug-overloaded-members-replace-leaders.md)
- [A node with a valid P-521 certificate did not start](bugs/cluster/bug-p521-certificate-refused.md)
- [A pause used up a wiped founder's wait for its cluster](bugs/cluster/bug-pause-shortens-contact-wait.md)
- [A stream's loss was decided from its placement instead of its voters](bugs/cluster/bug-placement-counted-as-voters.md)
- [Pre-votes of a member with a shorter timeout prevented every election](bugs/cluster/bug-pre-votes-starve-election.md)
- [A deposed leader stopped with `LOG_FAILED` on a healthy disk](bugs/cluster/bug-read-during-log-truncation.md)
- [Removing a running node while another was down ended the quorum](bugs/cluster/bug-removal-ends-quorum.md)
- [A node that was removed without a tombstone cannot rejoin on its disk](bugs/cluster/bug-removal-without-tombstone.md)
- [Replacing a stream's members deleted entries that storage had not flushed](bugs/cluster/bug-replaced-members-lack-entries.md)
- [A resent request ended the transfer of a Raft snapshot during its installation](bugs/cluster/bug-resent-install-refused.md)
- [Backups from before the upgrade lowered checkpoints](bugs/cluster/bug-restored-backup-of-earlier-level.md)
- [The refusal to drop the replicator role counted members that cannot vote](bugs/cluster/bug-role-refusal-counts-absent-voters.md)
- [Backups of more than three nodes restored nothing](bugs/cluster/bug-rolling-backup-rebuilds-stream.md)
- [Slow disks during a snapshot make leaders change repeatedly](bugs/cluster/bug-slow-disks-change-leaders.md)
- [A faulty leader cannot hand over while its followers wait as recently slow nodes](bugs/cluster/bug-slow-followers-refuse-faulty-leader.md)
- [A repair of the sentinel waited while majority writes took over 1 s](bugs/cluster/bug-slow-majority-delays-repair.md)
- [Leaders leave a busy node together, and make the next node slow](bugs/cluster/bug-slow-node-sheds-all-leaders.md)
- [Latency spikes kept a removed leader in place](bugs/cluster/bug-slow-sync-blocks-removal.md)
- [A one-node cluster lost the synced end of its metadata silently](bugs/cluster/bug-sole-voter-loses-synced-entries.md)
- [The status called running nodes unreachable while they waited for a quorum](bugs/cluster/bug-starting-peers-reported-unreachable.md)
- [`status` exited with 1 on a node that had started without a quorum](bugs/cluster/bug-status-fails-after-start-without-quorum.md)
- [Status misled during and after a node's failure](bugs/cluster/bug-status-misleads-during-incidents.md)
- [A node could stop, or lead again, without handing over](bugs/cluster/bug-stop-without-hand-over.md)
- [Wiped founders founded a second cluster beside a running voter](bugs/cluster/bug-survivor-is-silent-during-contact-wait.md)
- [A deployment during a drain founded a log with two members](bugs/cluster/bug-two-member-log-during-drain.md)
- [The outage of the URI's only seed stopped later scans and cursors](bugs/cluster/bug-unreachable-seed.md)
- [A leader whose disk hung before its first commit never handed over](bugs/cluster/bug-unready-leader-with-hung-disk.md)
- [After a restart of all nodes, leaders stayed on slow nodes](bugs/cluster/bug-unverified-metadata-leader-never-moves.md)
- [A node with a TLS key of another certificate was ready and healthy](bugs/cluster/bug-wrong-tls-key-is-healthy.md)

### Gateways, clients and the load balancer

- [On DocumentDB, a bypassed stream completed an answer without a renamed collection's rows](bugs/gateway/bug-bypassed-stream-confirms-early.md)
- [Status did not show clients ahead of their stream](bugs/gateway/bug-client-ahead-not-reported.md)
- [A WebSocket client that kept its compression context never synced](bugs/gateway/bug-client-keeps-deflate-context.md)
- [The client list repeated and omitted devices](bugs/gateway/bug-client-list-repeats-and-omits-devices.md)
- [Closed sessions filled the heap during an outage](bugs/gateway/bug-closed-sessions-retained.md)
- [One user's compressed WebSocket messages stopped a node's confirmations](bugs/gateway/bug-compressed-frames-block-event-loop.md)
- [Downloads that a confirmation awaited ignored the send budget](bugs/gateway/bug-confirmation-downloads-exhaust-memory.md)
- [The dashboard was wrong in details](bugs/gateway/bug-dashboard-details.md)
- [A device's dead connections used up its user's limits](bugs/gateway/bug-dead-connections-lock-out-device.md)
- [A node without any key was ready](bugs/gateway/bug-empty-jwks-leaves-node-ready.md)
- [A full admission queue refused every connect after an outage](bugs/gateway/bug-expired-probes-prolong-outage.md)
- [After a partial rollback, the users of the slower stream received no checkpoint](bugs/gateway/bug-fence-lifts-starve-sessions.md)
- [Gateways followed the fork of a founder with an old disk](bugs/gateway/bug-gateway-follows-old-founder.md)
- [A node that accepted no cluster traffic stayed ready](bugs/gateway/bug-inbound-block-leaves-node-ready.md)
- [A key rotation during a JWKS outage was reported as an invalid token](bugs/gateway/bug-jwks-outage-reported-as-invalid-token.md)
- [Two faults in the rotation of JWKS keys](bugs/gateway/bug-jwks-rotation-fails.md)
- [A key that was replaced under the same ID was refused for five minutes](bugs/gateway/bug-key-replaced-under-same-id.md)
- [A key signed for every listed issuer](bugs/gateway/bug-key-signs-for-other-issuer.md)
- [A cached key without an ID made the gateway refuse tokens of a new key](bugs/gateway/bug-key-without-id-hides-rotation.md)
- [HAProxy took its own lack of sockets for a failure of the nodes](bugs/gateway/bug-load-balancer-out-of-sockets.md)
- [A user within the bucket limits synced once, and then got 413 at every reconnect](bugs/gateway/bug-long-bucket-names-block-reconnect.md)
- [A user whose lookups kept gaining rows completed no checkpoint](bugs/gateway/bug-lookup-churn-starves-checkpoints.md)
- [The limit on a lookup's rows counted deleted rows](bugs/gateway/bug-lookup-limit-counts-deleted-rows.md)
- [The rows of lookups were outside every memory limit](bugs/gateway/bug-lookup-rows-exhaust-heap.md)
- [A lost stream that awaited the operator kept every node unready](bugs/gateway/bug-lost-log-keeps-nodes-unready.md)
- [A client got a lower checkpoint in another rule set](bugs/gateway/bug-lower-checkpoint-in-other-rule-set.md)
- [Tokens with a huge `nbf` or an unknown `crit` header were accepted](bugs/gateway/bug-malformed-tokens-accepted.md)
- [Without a metadata majority, every node evicted its clients](bugs/gateway/bug-metadata-outage-evicts-all-clients.md)
- [A moved client without rows lost its edit for a while](bugs/gateway/bug-moved-client-without-rows.md)
- [One user's lookups filled a node's bucket budget](bugs/gateway/bug-one-user-fills-lookup-budget.md)
- [One user's WebSockets held a node's whole send budget](bugs/gateway/bug-one-user-holds-send-budget.md)
- [A client without rows got a checkpoint below its origin marker](bugs/gateway/bug-origin-marker-position-ignored.md)
- [Valid tokens, keys, hosts, requests and URI options were refused or ignored](bugs/gateway/bug-other-software-refused.md)
- [Overloaded gateways all evicted their clients at once](bugs/gateway/bug-overloaded-gateways-evict-all-clients.md)
- [A client that skips a change of rules shows rows of both versions (open)](bugs/gateway/bug-partial-checkpoint-after-skipped-rules.md)
- [A partial checkpoint left an older version of a row on a client for good](bugs/gateway/bug-partial-checkpoint-keeps-older-row.md)
- [A client with a unique column failed at the same partial checkpoint for ever](bugs/gateway/bug-partial-checkpoint-violates-unique-column.md)
- [A probe without a token kept clients on a partitioned node](bugs/gateway/bug-probe-keeps-clients-on-isolated-node.md)
- [A read-only token with `%` made the shipped HAProxy configuration invalid](bugs/gateway/bug-probe-token-parsed-as-log-format.md)
- [Behind a proxy, clients that read a large row steadily were disconnected as stalled](bugs/gateway/bug-readers-behind-proxy-closed-as-stalled.md)
- [Clients that read a large row steadily were disconnected as stalled](bugs/gateway/bug-reading-clients-closed-as-stalled.md)
- [On DocumentDB, a client that reconnected onto a migration's other stream lost confirmed rows for a while](bugs/gateway/bug-reconnect-skips-catalog-check.md)
- [Retries kept an overloaded or restarted cluster down](bugs/gateway/bug-reconnections-sustain-an-overload.md)
- [A token kept its sync stream after its key or audience was removed](bugs/gateway/bug-refused-token-keeps-stream.md)
- [A stalled client got rows that existed only while its user had no access](bugs/gateway/bug-regained-bucket-sends-replaced-rows.md)
- [A row that took longer on the link than a token lasts never arrived](bugs/gateway/bug-row-outlasts-token.md)
- [One account with many devices starved the node's other users](bugs/gateway/bug-shared-account-starves-other-users.md)
- [Sessions that awaited one storage read ignored `max_buffered_bytes`](bugs/gateway/bug-shared-page-exhausts-direct-memory.md)
- [HAProxy keeps the streams of a silent client port](bugs/gateway/bug-silent-client-port.md)
- [On a slow link, one large entry stalls a gateway's feed](bugs/gateway/bug-slow-link-stalls-feed.md)
- [A WebSocket client on a slow link never received its first page](bugs/gateway/bug-slow-websocket-never-syncs.md)
- [A partial checkpoint tore a small live transaction](bugs/gateway/bug-small-live-checkpoint-torn.md)
- [Checkpoint requests were retried without pause during a snapshot](bugs/gateway/bug-snapshot-fails-requests-at-once.md)
- [A deployment left a full gateway without sockets or files](bugs/gateway/bug-streams-keep-reserved-descriptors.md)
- [New clients read storage in a loop while a stream published nothing](bugs/gateway/bug-summary-read-loop.md)
- [A token was checked only once, against a copy that could be stale](bugs/gateway/bug-token-checked-only-once.md)
- [Urgent connects starved all others](bugs/gateway/bug-urgent-connects-starve-others.md)
- [A row that took a WebSocket link over 90 s never arrived](bugs/gateway/bug-websocket-keepalives-behind-data.md)
- [A WebSocket had 30 s for its request, instead of the documented 65 s](bugs/gateway/bug-websocket-request-timeout.md)

### Rules and deployments

- [An abort kept a corrected audience](bugs/rules/bug-abort-keeps-corrected-audience.md)
- [An abort undid the audience of a lost candidate, but not its rules](bugs/rules/bug-abort-of-lost-candidate-undoes-only-audience.md)
- [`confirm` applied rules that `abort` had discarded](bugs/rules/bug-abort-overtaken-by-confirm.md)
- [An abort after a restore returned to the audience of the backup](bugs/rules/bug-abort-restores-audience-of-backup.md)
- [An audience opened rules that were not deployed for it](bugs/rules/bug-audience-opens-other-rules.md)
- [Five faults in the fix that gave each version its own audience](bugs/rules/bug-audience-outlives-its-deployment.md)
- [A blob that is cast to text can match another blob (open)](bugs/rules/bug-blob-cast-merges-keys.md)
- [One broken stream slowed all migrations](bugs/rules/bug-broken-stream-slows-migrations.md)
- [A change in place ignored a held audience](bugs/rules/bug-change-in-place-ignores-held-audience.md)
- [A change in place could show another version of a row than a snapshot](bugs/rules/bug-change-in-place-reorders-row-versions.md)
- [A small change of rules stopped confirmations for the rest of an unrelated scan](bugs/rules/bug-change-in-place-waits-for-scan.md)
- [A mistyped change in place passed its checks during a reload](bugs/rules/bug-checks-compare-half-loaded-collection.md)
- [A confirmed restore served the rules that its deployment had replaced](bugs/rules/bug-confirmed-restore-serves-replaced-rules.md)
- [The correction of a mistyped audience migrated every user](bugs/rules/bug-corrected-audience-migrates.md)
- [Routing steps starved the cutover](bugs/rules/bug-cutover-starved.md)
- [A deployment inherited the audience of a version that it replaced](bugs/rules/bug-deployment-inherits-replaced-audience.md)
- [The deployment that ended a restore's hold kept the backup's options](bugs/rules/bug-deployment-keeps-options-of-backup.md)
- [A discarded deployment opened earlier rules to its audience](bugs/rules/bug-discarded-deployment-widens-policy-history.md)
- [An edited earlier file was opened to an added audience](bugs/rules/bug-edited-rules-get-added-audience.md)
- [A mistyped claim was not held if a bucket's first page had no row](bugs/rules/bug-empty-first-page-skips-user-check.md)
- [The end of a migration with unchanged rules was not counted](bugs/rules/bug-end-of-migration-not-counted.md)
- [The restore of an export dropped a staged deployment](bugs/rules/bug-export-drops-staged-deployment.md)
- [One failed query removes all rows of a document (open)](bugs/rules/bug-failed-query-removes-all-rows.md)
- [A held staging could fill a disk](bugs/rules/bug-held-staging-fills-disk.md)
- [Deploying rolled-back rules did nothing](bugs/rules/bug-known-rules-ignored.md)
- [A large valid document held a staged change](bugs/rules/bug-large-document-holds-staged-change.md)
- [A backup of level 5 was served without the comparison](bugs/rules/bug-level-5-backup-served-unverified.md)
- [The loss of a stream published unchecked rules](bugs/rules/bug-loss-publishes-unchecked-rules.md)
- [The end of a migration waited for the stall that it should end](bugs/rules/bug-migration-end-waits-for-stall.md)
- [A migration published a reload that `stream pause` was withholding](bugs/rules/bug-migration-ignores-pause.md)
- [A mistyped audience was applied while no client was connected](bugs/rules/bug-mistyped-audience-without-clients.md)
- [A mistyped claim was not held while no client was connected](bugs/rules/bug-mistyped-claim-without-clients.md)
- [Three kinds of mistyped deployment were not held](bugs/rules/bug-mistyped-deployment-not-held.md)
- [A lookup of an empty collection held correct rules](bugs/rules/bug-new-empty-lookup-holds-rules.md)
- [A restarting leader could take a committed change of rules for a lost one](bugs/rules/bug-new-leader-reads-revision-twice.md)
- [The plan listed a table as kept that clients downloaded again](bugs/rules/bug-plan-keeps-moved-table.md)
- [A change that was planned in place migrated](bugs/rules/bug-planned-change-in-place-migrates.md)
- [The previous rules were deployed for an added audience](bugs/rules/bug-previous-rules-keep-added-audience.md)
- [Qualified rules stopped after a rename of the database](bugs/rules/bug-qualified-rules-after-rename.md)
- [A removed table, and a wrong condition without a sample, were not held](bugs/rules/bug-removed-table-and-changed-condition-not-held.md)
- [Reordered rules kept the previous version of a row](bugs/rules/bug-reordered-rules-keep-row-version.md)
- [A repeated `confirm-restore` served revoked rules](bugs/rules/bug-repeated-confirm-restore-serves-revoked-rules.md)
- [A restore deployed the previous rules](bugs/rules/bug-restore-deploys-previous-rules.md)
- [A backup from the middle of a deployment was not held](bugs/rules/bug-restore-during-deployment-not-held.md)
- [`metadata restore` succeeded without restoring later rules](bugs/rules/bug-restore-skips-later-rules.md)
- [A restore without the sentinel serves revoked rules (open)](bugs/rules/bug-restore-without-sentinel-not-held.md)
- [A rollback after `confirm-restore` served nobody](bugs/rules/bug-rollback-after-confirm-restore-serves-nobody.md)
- [A deployment after a restore offered a rollback that stopped the rule set](bugs/rules/bug-rollback-after-restore-holds-again.md)
- [A rollback that met a staged switch scanned a large collection in place](bugs/rules/bug-rollback-at-switch-scans-in-place.md)
- [A rollback could be rolled back](bugs/rules/bug-rollback-of-rollback.md)
- [The rollback of a paused or stalled stream became a migration](bugs/rules/bug-rollback-of-stalled-stream-migrates.md)
- [A second rollback restored revoked rules](bugs/rules/bug-rollback-outlasts-discarded-deployment.md)
- [The rollback window ignored `--migrate-over`](bugs/rules/bug-rollback-window-ignores-duration.md)
- [A second loss discarded the rules that the first had held](bugs/rules/bug-second-loss-discards-uncompared-rules.md)
- [A staged hold outlasted its cause](bugs/rules/bug-staged-hold-outlasts-its-cause.md)
- [A staged switch published a half-loaded collection](bugs/rules/bug-staged-switch-publishes-partial-reload.md)
- [`$out` on a staged collection stopped confirmations at the switch](bugs/rules/bug-staged-truncation-stops-confirmations.md)
- [A node of release 0.6 could carry a hold's confirmation over to a later hold](bugs/rules/bug-stale-confirmation-of-hold.md)
- [The loss of a stream gave users other rules](bugs/rules/bug-stream-loss-changes-rules.md)
- [An added audience downloaded rows that earlier rules selected](bugs/rules/bug-superseded-rows-reach-added-audience.md)
- [A migration was held for a table that users never had](bugs/rules/bug-unchanged-empty-table-holds-migration.md)
- [Rejections in an unrelated collection turned a staged change into a migration](bugs/rules/bug-unrelated-rejections-force-migration.md)
- [Clients were served by a stream to which they were not routed](bugs/rules/bug-unrouted-stream-serves-clients.md)
- [The user sample omitted clients with many buckets](bugs/rules/bug-user-sample-omits-large-requests.md)
- [`verify` reported false differences after a change in place](bugs/rules/bug-verification-during-rules-change.md)

### Tests and tools

- [The benchmark's checker misnamed two kinds of result](bugs/testing/bug-checker-misnames-violations.md)
- [Concurrent tests failed each other now and then](bugs/testing/bug-concurrent-tests-interfere.md)
- [A stream that full disks left without a leader told the operator to start its members](bugs/testing/bug-full-disks-reported-as-missing-members.md)
- [Full storage disks were reported as lag](bugs/testing/bug-full-storage-reported-as-lag.md)
- [IngestIT assumed which nodes are the readers](bugs/testing/bug-ingest-test-reader-order.md)
- [Five tests had been narrowed after they failed](bugs/testing/bug-narrowed-tests.md)
- [`StreamLogFaultTest.detectsPlantedDefect` failed now and then](bugs/testing/bug-planted-defect-test.md)
- [A fault test reported a skipped version of a row](bugs/testing/bug-skipped-version-report.md)
- [`IngestIT` truncated the source's log before the reader's first fetch](bugs/testing/bug-test-truncates-before-first-fetch.md)
