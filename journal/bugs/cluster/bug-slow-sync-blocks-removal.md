# Latency spikes kept a removed leader in place

**Found by** an independent model tester. With a sync of 250 ms every 2 s on all disks, `node remove` of a stream's leader never ended.

**Cause.** A leaving or draining leader accepted only a successor without a slow reply for 5 s. That condition is meant for optional transfers.

**Fix.** Such a leader prefers a stable follower, and otherwise takes any that has caught up and can lead.

**Test.** `PlacementControllerTest.drainedLeaderHandsOverToFollowersThatAreNeverStable`.

**Cost.** A transfer that meets a spike can time out, and is repeated.
