# Concurrent tests failed each other now and then

**`ClusterNodeTest` timed out on a busy machine,** while its clusters were being founded. JUnit's parallelism of three was no limit: its pool adds a thread for each test that waits
for a future. All 13 cases started their nodes at once in a cold JVM, whose leaders then missed their heartbeats. The module now limits the pool to three threads. No case or timeout has changed.

| Three JVMs that repeat the class on two cores | Failed runs | Failed cases |
|---|---|---|
| Without the limit | 15 of 15 | 65 of 195 |
| With it | 0 of 15 | 0 of 195 |

**`RatisInternalsTest.wipedMemberIsCaughtUpOnlyOnceItsLogIsSynced` failed once** in a run of its module, because the log worker that it blocks had run. A case of `ElectionTest` sets the same
JVM-wide injection of Ratis and can replace it, which is the inferred cause. Both now hold one JUnit resource lock.
