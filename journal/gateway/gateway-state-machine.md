# One algorithm for live checkpoints and catch-up

## Problem

A tablet needs checkpoints from memory on the live path, and from storage when it is new, slow or behind a feed gap.
Two modes with a hand-over have a race at every hand-over: operations can commit between a storage read and the start of
live delivery, and a lookup can change in between.

## Options

Only the chosen option was built; the others were rejected on paper.

1. **Separate catch-up and live modes.** Checksums, lookups and migration would each be written twice.
2. **A feed subscription per event loop.** No hand-off between threads, but every entry with a checkpoint request goes to
   every subscriber. At peak that is about 1,000 entries/s to 24 gateways, times the loop count: with four loops, as many
   messages as there are writes to tablets.
3. **Memory as a cache in front of storage (chosen).** `CheckpointTransfer` asks for a lookup's rows, a summary or
   operations at one checkpoint. `BucketState` answers if it can, and storage otherwise. The live path is the case with no
   miss. Eviction is always safe, so a transaction of any size and a slow reader need no code of their own. One thread
   owns a rule set's state; sockets encode and write on their own loops.

## Answers during a migration

A resent nonce is in several bumps, and two streams may first observe it in different ones. The answer is the lowest
observed ID that is at least each possible stream's first observation, and above the floor and any stream that was sealed
without it. Each unsealed stream must have observed the nonce at or above it, so that its feed wakes the tablet's gateway
at that ID.

A user who is routed to a re-snapshotting stream connects to the other stream if that one is ahead. Otherwise I7 would
leave the tablet without any checkpoint until the snapshot ends.

## Can the randomized test fail?

Fourteen defects were inserted, one at a time, into a copy of the production classes: for example no checkpoint after a
gap, no minimum at connect, lookups read past the checkpoint, and a page cache key without the last operation ID.

The first version of `RandomizedSyncTest` missed at least two in 500 seeds. Both lose a wake-up, and a later write or
reconnect hid the loss. With rounds of random length that omit writes or reconnects, 500 seeds catch all fourteen. The
unmodified code passed 4,000 seeds.
