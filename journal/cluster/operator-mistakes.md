# One mistyped command

Four mistakes harmed every user of 36bac1b: a remedy without its rule set acted on `default`; a misspelled audience printed "Unchanged" and refused
everyone; a misspelled claim emptied tables while all row counts stayed equal; and the advice after `rollback` led back to the bad rules.
The rejected options below were rejected by reasoning, not measured.

## Comparing users

| Option | Verdict |
|---|---|
| Checking that each claim in the rules occurs in some token | Misses a claim that exists but is the wrong one, and a renamed sync stream. Holds every optional claim |
| Comparing the numbers of buckets | The wrong claim yields as many buckets, all empty |
| Comparing the operation counts of bucket summaries | The old stream has history and the new one has none, so equal rows can differ by any factor. A large shared table hides a small lost one |
| Counting each user's rows for each table (chosen) | Needs reads, which are limited to 32 KiB from eight buckets for each query and user |

Limited reads make counts inexact. The old version therefore supplies the rows that were read, and the new one an upper bound, in which unread operations count
for every table that their bucket can contain. The error then lets a partial loss pass, and does not hold a correct deployment.

Holding when most users of a table lose it misses a query that serves only supervisors. Holding when any user loses it stops every narrowed filter.
So users are grouped by table and bucket prefix, and a majority of any group holds the deployment. The sample of 200 and the threshold of one half are
choices, not results of tuning.

The first version read each user's buckets at the newest checkpoint. With 600 clients and about 300 writes/s on three nodes, the check of 200 users took 48 s, probably because
every read waited for storage to apply that checkpoint. Reusing a checkpoint for 2 s reduced it to about 2 s. These are single runs on a machine that other work
saturated. In the second run a misspelled claim was held and a correct change was not. A large cluster was not measured.

`UserLosses`, `RowLosses` and `TokenPolicyChange` know nothing about streams. They take two versions of the rules or the policy, with counts or a
`BucketContents` for each. Only `StreamComparison` and `StoredBucketContents` assume that the new version has a stream.

## Audience and required claim

The check runs in the deployment's request, because the change has no build phase in which to wait. One refused user holds it, since a lockout has no harmless degree.
The change is a new metadata key, which earlier releases store and ignore. They can change the policy without it, so a record that disagrees with the policy in effect is ignored.

`abort` is itself a change of policy: once users have tokens for the new audience, undoing it would lock them out. So it gets the same check. `confirm` releases
only the hold that the operator has seen; otherwise confirming an audience would skip the checks of the rules that came with it.

## After a rollback

Better advice would still have left `finish` one word away from the bad rules. A deployment after a rollback now needs no advice, because it replaces the
rolled-back version, and `finish` is refused. The benchmark promoted a version with `finish` alone after a cutover back, so it now sends `set` first.

Only the coordinator's memory knew how much of the rollback window remained. A stored deadline would need a clock, and would be wrong after a pause or a new
coordinator, both of which extend the window. The planner instead stores the remainder, rounded down to a sixtieth of the window, and never reads it back.
