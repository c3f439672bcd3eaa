# `StreamResnapshotting` missed a short re-snapshot under a new leader

Found by an independent model tester.

**Symptom.** No alert fired after a re-snapshot that started and ended between two scrapes.

**Cause.** Only the leader exports the counter, so the new leader's series began at 1 and had no increase.

**Fix.** The rule compares the highest value over all nodes with that of five minutes ago, and looks back a day to bridge an outage.

**Tests.** `alerts-test.yaml`, which `bin/check-deploy` runs with promtool. The reproduction with Prometheus passes.

**Cost.** The rule reads a day of one counter for each stream.
