# The recorded check of 0.5.0

An independent model tester recorded the requests and answers of clients at commit cdb6d23, on separate processes of one loaded machine, and checked the record with its own checker.
Later fixes are not covered.

| Source | Seed | Faults and actions | Answers | Result |
|---|---|---|---|---|
| MongoDB | 101 | All kinds | 4,731 | No violation |
| Simulator | 103 | All kinds | 4,113 | No violation |
| Simulator | 104 | Overlapping losses | 1,795 | No violation |
| MongoDB | 105 | Full disks, flipped bits | 4,867 | No violation |
| MongoDB | 107 | Node removal, cut links | 5,296 | No violation |
| MongoDB | 109 | Clocks, restores | 3,955 | [A needless re-snapshot](bug-clock-fence-at-ceiling.md) |
| MongoDB | 110 | Six nodes with separate roles | 4,922 | No violation |
| MongoDB | 201, 203 | A rolling upgrade from 0.4.0 with faults | 13,336 | No violation |
| Simulator | 202, twice | The same | 3,280 | Both ended on a slow scan before their final check, with no violation until then |

The slow scans read 25 to 90 documents a second at a load average above 100. The cause is unconfirmed; `ReadThrottle` shrinks its reads when each takes over 500 ms, even if their size is not the reason.

| Result | Promises |
|---|---|
| Held | No early answer; consistent and rising checkpoints; convergence; checksums; resumed downloads; changes of rule set |
| Held, without their time limits | Failover, rebuilds, migrations, the upgrade, node removal |
| Broken, and fixed since | No re-snapshot after a restart; convergence [after a rename on DocumentDB](bug-rename-after-recreation.md), in a separate run |
| Broken | A change in place delays confirmations by at most 2 s: one of those slow scans took 89 s |
| Not checked by a record | Latency, capacity and memory limits, the rules language, authentication, the source's requirements, and most commands |

## At commit 6991f00

Two further independent model testers ran the earlier checkers unchanged.

| Source | Seed | Faults and actions | Result |
|---|---|---|---|
| MongoDB | 7301 | Kills, pauses, one-way partitions, flipped bits, rollbacks, deployments | No violation |
| Simulator | 7302 | Old and empty disks, expired tokens, restores of the source | No violation |
| Simulator | 7305 | Power loss of whole file systems | No violation |
| Simulator | 7308 | One frozen file system | No violation |
| Simulator | | A rolling upgrade from 0.4.0 with faults, 23,912 checkpoints | P1 to P5 held. [A node stayed ready without a feed](bug-inbound-block-leaves-node-ready.md) |
| Both | | Upgrades and downgrades, role changes, removals and restores, 105,162 checkpoints | No violation |

The first four runs had 49,470 checkpoints and 12,980 answers. No time limit was checked.
