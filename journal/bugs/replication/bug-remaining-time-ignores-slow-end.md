# A snapshot's estimate said 1 to 10 s for six minutes

Found in the [run on 2 TB](../../measurements/release-0.6-at-scale.md), which also logged about 10,000 warnings.

**Cause.** The estimate used the mean rate since the start, although ever fewer channels read at the end. A range that outgrows its estimated size also counts as finished. Each query for the last key of such a range
reached its time limit, which the scan tolerates, and logged a warning.

**Fix.** `RemainingTimeEstimator` uses the rate since twice as much remained. That is exact at a constant rate, needs no time window, and grows while the scan stands still. Once the estimated documents are read, there is no estimate instead of 0 s.
`KeySampler` logs at most one warning in ten minutes.

**Test.** `RemainingTimeEstimatorTest`. The run on 2 TB was not repeated, and the limit on the warnings has no test of its own.

**Cost.** At most a few hundred samples for each scanning shard.
