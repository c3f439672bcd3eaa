# The time from a restart of all nodes to the first client

## Problem

At the peak, on 36254ada, twelve machines ran four nodes each. The metadata's members opened their logs 12 s after the start, the nodes registered between 15 and 24 s, and the streams' logs opened by 28 s.
Each stream then admitted nobody until it had read its backlog, which every second of the start enlarges.

## Registration

Every restart incremented the node's `restartSequence`. Metadata updates conflict with each other, so 48 nodes registered one at a time, five or six a second, and the last was a replicator.
The sequence only orders the candidates for the sentinel writer, in which replicators come first. **Now only replicators take one**, and any other node with an unchanged record writes nothing: 12 updates instead of 48.
`MembershipTest.restartWithoutReplicatorRoleChangesNothing` shows it.

| One restart at the peak each, s after the start | 36254ada | With the change, among others |
|---|---|---|
| The 36 gateway-only nodes registered | 14.9 to 22.9 | 14.8 to 15.8 |
| The twelve replicators registered | 15.0 to 23.8 | 14.9 to 20.6 |
| The last member of a stream opened its log | 28.3 | 25.1 |

The replicators still take turns. Writing the sequence after the start of their services could save up to 5 s more, and was not tried. In the second run, the first clients were served only after about 95 s, because of the backlog.

## The JVM

One node with TLS took 4.1 to 4.6 s and 7.5 to 9.8 s of CPU to listen, on seven cores. Class loading was 43% of its main thread, and the compilers used at least 60% as much CPU as that thread.

| Option | Result |
|---|---|
| A class data archive of the node's 11,000 classes | 2.9 and 3.0 s with 5.3 and 5.4 s of CPU. On one core with the first compiler, 4.5 s against 6.2 s. **Not kept**: an archive fits one JVM build and one path, so a release cannot contain it. Creating it took 21 s and 75 MB, and needs a list of classes and a writable directory, which the systemd unit and the image lack |
| No bytecode verification | Not run. It is 5% of the main thread, and a check |
| Reading TLS keys without Bouncy Castle | Not built. Netty verifies and loads its signed jars for any key, which is 13% of the main thread, but the JDK reads only PKCS #8 |

## Serving the last checkpoint before the backlog

No form of this leaves P4 as strong, so none was built. Consider two histories that end with the logs at checkpoint H:

1. All nodes lose power at H, and the application keeps writing.
2. The cluster runs on and serves checkpoints above H. Then all disks and the source are restored to the moment of H, and the application writes again.

The disks, the members' comparison, the metadata and the sentinel are equal in both. A stream that serves H in the first therefore serves it in the second, where it lowers clients' checkpoints. Today a stream that
can publish keeps P4 in both, because its first checkpoint is above the clock.

| Further evidence | Why it does not suffice |
|---|---|
| A direct read of the sentinel | It was restored too |
| The positions that a client reports | They are the last operations of its buckets. A client can have completed a later checkpoint in which those did not change |
| The length of the outage | A restore can be as fast as a restart |
| A file in memory that outlasts the process | It survives neither a power loss nor a new container, which are the usual causes |
| Serving the data of H under an ID above the clock | Operation IDs derive from the sentinel's counter, so the backlog's operations would be below that checkpoint. That needs another numbering of operations |

Requesting the clock fence before the barrier returns would save the second wait, but would hide a restore of the source from the barrier's check. Gateways also admit few clients while a stream has a backlog.
So the readers' rate decides when clients are served, provided that [the leaders stay](leaders-under-overload.md).
