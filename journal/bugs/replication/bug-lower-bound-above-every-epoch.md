# A lower bound that no epoch reached stalled every stream

Found by the seeded simulation with gateways, in 1 of 2,000 seeds. No release had it.

**Symptom.** After a restore of the nodes, the stream reported `SENTINEL_DAMAGED` once a second and never published.

**Cause.** A foreign write had set the counter a year ahead of the clock, and a repair had continued above it. The restored nodes read that sentinel from a lagging server,
found its progress generation ahead, and stored its counter as the rule set's lower bound. The sentinel had been deleted meanwhile, so the next epoch started from the old ceiling and
then moved to the clock. Every barrier was below the bound, and each further epoch gained only one second.

**Fix.** The epoch that follows a stream's report of damage starts above the lower bounds of all rule sets.

**Test.** `SentinelUpdaterScenarioTest.repairsSentinelAboveLowerBoundThatIsAheadOfClock`.

**Limit.** If no node reads such a sentinel before it is lost, only the clients know the forged counter, and their checkpoint IDs go back. That is the limit of a clock that was
ahead ([bug-wrong-clock-at-takeover.md](../source/bug-wrong-clock-at-takeover.md)), so the random scenario restores no nodes while a forged counter is ahead of the clock.
