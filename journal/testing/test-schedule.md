# `bin/test` runs three Maven processes

## The problem

`bin/test` took 25 min 20 s on 32 cores. Maven starts a module only after its dependencies have passed their tests. `testing/simulation` (about 15 min) and
`testing/integration` (about 16 min) depend on nearly every module, so they started last. The earlier releases, the deployment files and the npm packages were also built and checked one after another, before Maven started.

## Options

| Option | Result |
|---|---|
| **Build once, then test in three processes** | Built. The `prebuilt` profile skips the compilers, so each process only finds the jars up to date. A run of the three jobs with a few classes changed no class or jar |
| `mvn install`, then one process for each module | Rejected. Two checkouts would overwrite each other's jars in the local repository |
| An extension that schedules modules after `package` | Rejected. It adds a dependency that reorders Maven's phases |
| `nice` for the simulation | Rejected. `StreamLogFaultTest` is in that module, and has real threads and timeouts |
| Surefire's `balanced` order | Rejected. It needs a file of earlier times, which each run rewrites |

## The load

The other modules' tests now run beside the two long ones, and many have timeouts. Two changes offset that. Both numbers are estimates, and were not tuned.

- The random simulations ran their seeds on every core. They now use a quarter of the cores.
- The other modules have half as many forks, because they are no longer on the critical path.

With fewer than 16 cores, the jobs run one after another. No seed, test or check was removed.
