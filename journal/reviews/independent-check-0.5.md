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
| MongoDB | 109 | Clocks, restores | 3,955 | [A needless re-snapshot](../bugs/source/bug-clock-fence-at-ceiling.md) |
| MongoDB | 110 | Six nodes with separate roles | 4,922 | No violation |
| MongoDB | 201, 203 | A rolling upgrade from 0.4.0 with faults | 13,336 | No violation |
| Simulator | 202, twice | The same | 3,280 | Both ended on a slow scan before their final check, with no violation until then |

The slow scans read 25 to 90 documents a second at a load average above 100. The cause is unconfirmed; `ReadThrottle` shrinks its reads when each takes over 500 ms, even if their size is not the reason.

| Result | Promises |
|---|---|
| Held | No early answer; consistent and rising checkpoints; convergence; checksums; resumed downloads; changes of rule set |
| Held, without their time limits | Failover, rebuilds, migrations, the upgrade, node removal |
| Broken, and fixed since | No re-snapshot after a restart; convergence [after a rename on DocumentDB](../bugs/source/bug-rename-after-recreation.md), in a separate run |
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
| Simulator | | A rolling upgrade from 0.4.0 with faults, 23,912 checkpoints | P1 to P5 held. [A node stayed ready without a feed](../bugs/gateway/bug-inbound-block-leaves-node-ready.md) |
| Both | | Upgrades and downgrades, role changes, removals and restores, 105,162 checkpoints | No violation |

The first four runs had 49,470 checkpoints and 12,980 answers. No time limit was checked.

## At commit 881d172

Five records with 84,539 checkpoints and 19,822 answers broke none of P1 to P5: MongoDB 7 with seeds 8401 and 8417, MongoDB 8 with 8410, and the simulator with 8404 and 8407.
Their faults included power loss, I/O errors and full disks. The tester changed the checker to accept origin markers, and it still detected ten planted corruptions.

## At commit 66be8e5, after the last fix

| Source | Seed | Faults and actions | Answers | Result |
|---|---|---|---|---|
| MongoDB 7 | 9501 | Kills, partitions, damaged disks, deployments | 5,742 | No violation |
| Simulator | 9502 | The same, and a damaged sentinel | 3,103 | No violation |
| MongoDB 7 | 9504 | A rolling upgrade from 0.4.0 with faults | 5,971 | No violation |
| Simulator | 9505 | The same | 4,907 | No violation |
| MongoDB 8 | 9512 | Loss of all nodes, membership changes | 11,448 | The checker rejected the 404 that clients got between that loss and `metadata restore` |
| Simulator | 9513 | Loss of all nodes, partitions, drops and `$out` | 5,422 | The same, 125 repeated PUTs, and 15 checkpoints that were no state of the source |

Only the first of those 15 checkpoints was traced. It answered no request and followed a `$out`, which is a [documented limit](../../docs/guarantees.md#limits).

| Result | Promises |
|---|---|
| Held | No early answer, rising checkpoints, visible re-snapshots, whole transactions on MongoDB, changes of rules, the sentinel's repair, the upgrade, the restore of an export |
| Held, except in run 9513 | Each change once and in order; consistent checkpoints |
| Exceeded on saturated cores | One response took 22.8 s instead of 20, and one keepalive 22.06 s instead of 22 |
| Not held for a client that changes its rule set | The last checkpoint during a snapshot. It gets 503, which is [a cost of rising IDs](../bugs/gateway/bug-lower-checkpoint-in-other-rule-set.md) |
| Not checked | Latency, capacity and memory limits, hours of idleness, TLS and JWKS, WebSockets, most of the rules language and of the commands; clock faults, full disks and power loss |
