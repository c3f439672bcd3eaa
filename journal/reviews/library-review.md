# Review against the libraries

A model that had not written the service read its I/O code against Ratis 3.3.1, the MongoDB driver 5.15, RocksDB 11.8, Netty 4.2
and the PowerSync client core. It opened the relevant sources of Ratis, the driver's DNS handling and the core's line parser. For
Netty, RocksDB and the rest of the driver it relied on their known contracts and on tests. It did not read the replication
protocol, the planners, configuration or verification, nor most of the performance work that landed during the review.

## Faults found and fixed

| Fault | Effect | Test |
|---|---|---|
| Ratis reports a segment that it cannot open (permissions, no descriptors) as a torn one | The start deleted acknowledged entries | `RestartTest` |
| Bucket names follow the planner's numbering, with no version or test | After a planner change, gateways would read empty buckets | `StoredEncodingTest` |
| No test pinned a stored format. A lower Raft record size had already made members discard their logs | Data loss at an upgrade | `StoredEncodingTest`, `StoredDirectoryTest` |
| Ratis's log close joins its eviction thread under the lock that the thread needs (reproduced) | A snapshot installation or a deletion blocks forever | `LogCloseTest` |
| A restarted node passed readiness before it had opened its stream logs | A rolling upgrade stops a second member of a group | `NodeReporterTest` |
| An executor cancels a periodic task that throws, and a thread that dies only prints | Heartbeats, feeds or migrations end silently | `PeriodicTasksTest`, `ArchitectureTest` |
| The gateway left 1,024 descriptors, and each database can open 128 | Sockets can make RocksDB fail, which stops the node | `ConnectionRegistryTest` |
| The driver looks up a TXT record while it parses a `mongodb+srv` URI | No start during a DNS outage | `SourceValidationTest` |
| The admin port buffered bodies before authentication, queued unread responses, and handled truncated bodies | 4 GiB of direct memory without a token | `AdminServerTest` |
| The gateway parsed 4 MiB on the event loop before any limit, and RSocket metadata before authentication. A user could retain 1,000 such requests | Delayed confirmations; heap exhaustion | `GatewayLimitsTest`, `RSocketEndpointTest` |
| Resolution was quadratic in the subscriptions of a bucket, and unbounded in subscriptions times buckets | One request blocks a rule set's event loop | `BucketResolutionTest` |
| A cursor on a closed store leaked its native options | A few hundred bytes each | None |
| The two election timers raced | Slow elections, below | Measured only |

Only the deadlock and the slow elections were reproduced before their fixes; the others were found by reading.
The deadlock's fix reads a private field of Ratis, so recheck `CacheEviction` at each upgrade.

## Slow elections

Ratis's logs showed two causes. A voter counts a pre-vote that it granted as a message from its leader, and refuses the next one for
250 ms; the refused candidate then forgets the leader, which disabled `ElectionTimer`. And a candidate grants pre-votes, so both
timers could win and split the vote.

Now Ratis's own pre-votes fail locally for the first second, `ElectionTimer` repeats its turns, and of two concurrent candidates one
defers. A first version without the rule that a winner refuses other pre-votes still split the vote.

Twelve groups of three in one JVM; each stops its leader 20 times, with an entry in flight. Three alternated runs of 240 elections
on a machine with a load average of 50 to 140, so the maxima include scheduling delays:

| Stop to a ready leader, ms | Median | p99 | Maximum | Split votes |
|---|---|---|---|---|
| Before | 376; 430; 387 | 559; 878; 578 | 850; 1,102; 916 | 0; 4; 0 |
| After | 382; 374; 392 | 549; 516; 607 | 644; 531; 651 | 0; 0; 0 |

The takeovers of 3.4 to 4.2 s just after a restart did not recur: ten kills of real processes, each as soon as the previous node
was ready, gave a leader in 0.32 to 0.91 s before these fixes. Those logs were tiny, and still opened 0.5 to 1 s after the node had
joined. With large logs the kill probably came before that, so two members were down and the restart rule's 1.5 s wait applied.

## Checked without a finding

- **Buffers.** No leak report from any in-process test with paranoid leak detection.
- **TLS.** With BoringSSL, a peer whose certificate names another host is refused (`TlsClusterIT`). Ten SIGKILLs left no temporary file.
- **RSocket.** The Node SDK reassembled a fragmented line of 18 MiB, and read it over HTTP too. `RSocketEndpointTest` checks the frames.
- **Client core.** Every line's fields and types match its parser. Stream errors are sent, in a full checkpoint line.
- **Rules** compile on background, stream and admin threads only. The planner iterates over no hash-ordered collection.
- **RocksDB.** Iterators check their status, handles are held under the store's lock, and flushes are atomic across families.
- **Driver.** Empty and truncated batches, `getMore` namespaces, write concern errors and server pinning are handled.
- **JDK 25.** The whole suite passes, five tests only in a second run: four had lacked npm packages and one was outdated.
  Ratis's protobuf prints one `sun.misc.Unsafe` warning at the start.

## Known limits

- A follower appends on an I/O thread under Ratis's server lock, so a term change's sync delays that thread's other connections.
- Slow unauthenticated uploads can take all of a gateway's permits for requests above 48 KiB, for 65 s at a time, and idle sockets
  can take the admin port's 256 connections. A load balancer or a firewall has to limit those by address.
- The first TXT lookup still delays the start by the resolver's timeout.
