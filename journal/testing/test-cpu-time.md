# The integration tests' JVMs use C1 and a class archive

## The problem

With [three Maven processes](test-schedule.md), `bin/test` still took 27 minutes on 32 cores, of which the integration job took about 1,300 s.
The load average was 100 to 190. Samples of each thread's CPU time showed that a test's nodes spend a third to a half of theirs on compiling and on loading classes.

## Method

The figures are CPU seconds of the whole process tree, on six cores that other work shared. Each is one run. A test's figure includes 14 s of Maven.
"Start" is a cluster of three nodes and one simulator, until 5 s after it serves.

| Change | Start | `NodeRestoreIT` | `MistypedCommandIT` | `ResnapshotIT` | One case of `BenchFaultIT` | `BoundedMemoryIT` |
|---|---|---|---|---|---|---|
| None | 47 | 255 | 341 | 219 | 180 | 421 |
| C1 only | 33 | 174 | | | | |
| Class archive only | 35 | 184 | | | | |
| **Both (kept)** | 25 | 140 | 210 | 134 | 124 | 357 |
| Elapsed seconds, before and after | 18, 13 | 152, 80 | 174, 99 | 83, 66 | 44, 34 | 260, 236 |

`bin/build-class-archive` costs 28 CPU seconds once. An archive needs a class path of jars, so the child JVMs now use `tools/commands/target/lib`, as the product does.
A node of another release has another class path, and ignores the archive.

No test, seed or limit changed. The nodes keep G1 and the other options of `bin/jvm.options`. The cost is that most fault tests no longer run code of the optimizing
compiler, which can expose other races. The nodes of `InstallationIT` and `BenchPlanIT` still do, because the launcher starts them, and so do the simulations and the modules' tests.

## Not kept

| Option | Result |
|---|---|
| The serial collector for commands | No gain: 0.8 to 1.0 s for a command, against 0.8 s with G1 |
| Commands in the test's process | Not built. With the archive, the 34 commands of `MistypedCommandIT` take 37 of its 210 s, and they would no longer test the exit status of a process |
| The parallel collector for `RandomSimulationTest` | 162 against 175 s with a twentieth of the seeds, but only the slower run had a profiler. Collection took 1 s. The largest part of the profile is the parsing of sentinels, with 22% |
| C1 and the parallel collector for the build with Error Prone | 510 against 715 CPU seconds, but 277 against 240 s elapsed. The modules form a chain, and no test runs beside them |
| Building the earlier releases at the same time | Not built. In sequence they take about 75 s, beside the build |

## Two tests that failed under load

Their output was not available, so these causes are those that starved cores reproduce, and not proven to be the original ones.

**`PipelineTermTest.keepsLeaderWithDefaultFailureTimeout`** fails if elections interrupt ten pipelines in a row. On two saturated cores, two of four runs needed eight.
What it adds to the class's other checks is a bound in milliseconds, so it has no deterministic form. More attempts or a scaled timeout would miss more defects.
It is unchanged, and now runs alone in the job `idle`, which takes 10 s.

**`BenchPlanIT`** passed on two saturated cores, and failed on one. The first readings of the two CPU meters took 20 s, so no sample began within the 8 measured seconds.
The benchmark now reads the meters once before it starts. The test then passed three times on one core. It still needs one sample in that period.

Reading found a second race in that test. `bench plan` reserved its ports only until it exited, and another test could take them before the plan's processes listened.
That command now runs in the test's process.

## An unexplained failure

With the new options, 22 integration classes ran at least once, on saturated cores. One case failed: `ScaleFailureIT.idleStreamResumesAfterRestartWithoutResnapshot`
without writes elsewhere counted one expired token of a reader. The stream had no re-snapshot, and its answer was right. The test then passed six times with the options
and three times without. A guess is that a starved spool was more than the source's retention of 7 s behind. The test is unchanged.
