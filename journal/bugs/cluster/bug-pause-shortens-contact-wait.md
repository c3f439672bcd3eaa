# A pause used up a wiped founder's wait for its cluster

**Found by** `ClusterNodeTest.wipedSoleFounderRejoinsInsteadOfFoundingAnotherCluster`, which failed now and then on a busy machine. The founder founded a second
cluster although the first one was running.

**Cause.** The founder waits 600 ms for a message from an existing group. That was elapsed time, so it also passed while the process did not run and could
receive nothing.

**Fix.** The wait counts 12 ticks of the host's timer, as the election timer does. A founder that hears nothing for that long still founds a cluster, which
`FoundingGuard` undoes.

**Test.** `RatisHostTest.pauseDoesNotShortenFoundersWaitForContact` failed without the fix.

**Cost.** A founder or a sole voter starts later on a machine that delays its timer.
