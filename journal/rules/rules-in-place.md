# Changing rules in place

## The problem

Every deployment built a second stream. Adding one small table made clients download 37,768 rows for 960 new ones, and for a source of 2 TB it meant a scan of six
hours. The scoped snapshot already sends only the rows that differ, so a small change needs no second stream.

## Decisions

**Stale compiled rules.** Four caches were keyed by stream ID. The plan was to add a version to every request and digest, and to compare it. Instead each revision
has a random ID, which spool and scan requests carry in the field that held the stream's ID. What is keyed by it never changes, a node that lacks the ID already
refused the request, and no RPC format changed. Revision 0 has the stream's ID, so earlier releases interoperate. A digest carries no version, because it is the reply to one such request.
The compiled rules themselves are in one cache, whose key is the compiler's input.

**The leader restarts.** Swapping the rules inside a running leader would need a version on every prefetched batch, poll, chunk and key probe. The leader instead logs the revision
at a sentinel event and stops, and the next one starts from the log, as after a failover. It costs a cold index cache and one reopened cursor.

**The switch waits for a barrier.** A stream with a backlog can have a position that only the spools hold, and their old segments lack an added collection. Switching there would lose the
position and scan everything.

**Bucket names are matched, not hashed.** Names derived from a hash of the queries would rename the buckets of every stored stream, and would rename a shared bucket when one of its tables
changes. So the compiler's names stay, and each revision stores the renaming that keeps the previous names. The scope is computed after the renaming, so a poor match costs
a larger scan, or a migration, and never a wrong row. That overlooked a bucket's history, which a kept name exposes; see [bucket names](bucket-names.md).

**The holds run in the deployment's request,** on the changed collections as read from the source, and on the stored rows of all others. Held rules are only text in the metadata, and
`confirm` and `rollback` plan them again.

**A change of the token policy in the same deployment migrates.** Its hold and its undo are defined on a migration, and a second set of those transitions was not worth having.

## What failed

- The simulation found that removing a table never ended. The scan marked a collection as indexed whenever the source had documents, and such a collection is scanned again
  unless a poll lists it. Until then, only a dropped collection could be unlisted. The first fix marked only chunks with index records, and an existing scenario then lost
  the rows of a collection that was created and dropped between two polls.
- The first version counted a change as a re-snapshot. That would have raised the critical alert `StreamResnapshotting` for every deployment, and under faults the history reported
  `RESNAPSHOT_CAUSE_LOST`. A change now counts only if a loss joins it.

## Measurements

`InPlaceRulesIT` has three nodes on a machine that other work loaded, and a table of 110 rows that shares its buckets with one of 110,000. Each change of the small table scanned
its 6,820 bytes. The longest confirmation during each of eight changes was 624, 211, 456, 193, 144, 137, 206 and 27 ms.

The limit was first 100 MiB, from the 9 s for each GB of a re-snapshot. It was measured only with about twice as many runnable threads as cores, by adding a table of 1 KB documents and then changing every row four times:

| Table | Longest confirmation in each of five changes |
|---|---|
| 90,000 documents | 5.3, 2.9, 2.3, 3.1 and 3.2 s |
| 40,000 documents, under a higher load | 4.3, 2.5, 2.6, 4.0 and 1.4 s |

The limit is now 40 MiB, for slack. These runs do not show that a change at the limit stays under 2 s; that needs a measurement on machines that run nothing else.
