# Enabling post-images failed the application's `$out`

Seen once in a test run.

**Cause.** `$out` copies its target's options at its start, and fails at its end if they have changed. The service ran `collMod` on the target in between.

**Fix.** Before `collMod`, the service looks for an aggregation with that target in `$currentOp`, and reports `POST_IMAGES_PENDING` while there is one. The documented user now has the action `inprog`, as on a sharded source.

**Rejected.** A collection `tmp.agg_out.*` shows a running `$out` without any privilege, but not its target. An unrelated job would then stall a stream for its whole duration, and a bounded wait would not protect the long jobs, which are the likeliest to be hit.

**Test.** `PostImagesIT.waitsForRunningOutOnlyOnItsTarget`.

**Cost.** Three more commands for each collection that lacks post-images. A scan of it waits for that `$out`, which replaces its documents anyway.

**Limit.** An `$out` still fails if the user lacks `inprog`, or if it starts in the milliseconds between the query and `collMod`.
