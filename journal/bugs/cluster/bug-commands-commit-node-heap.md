# `doctor` committed a second heap beside the running node

Found by an independent model tester.

**Symptom.** With the shipped `JAVA_OPTS`, `doctor` had a resident size of 6,518 MiB, on a machine whose node may use 13.5 of 16 GiB.

**Cause.** The launcher passed `-Xms6g -XX:+AlwaysPreTouch` to every command.

**Fix.** It appends `-Xms16m -XX:-AlwaysPreTouch` unless the command runs a node (also `node add --config`), a benchmark or the simulator. `-Xmx` stays, because `doctor` derives the node's memory from it.
`-XX:InitialHeapSize=0` was tried first, but `InitialRAMPercentage` then applies.

**Tests.** `LauncherTest.doctorDoesNotCommitHeapOfNode` and `joiningNodeKeepsItsInitialHeap`.

**Cost.** A command's heap grows from 16 MiB.
