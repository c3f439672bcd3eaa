# The CPU cost of one checkpoint on a gateway

## Problem

At the peak, the event loops of 36 gateways took 5.3 cores for 81,000 checkpoints a second, which is 65 µs each. The aim was to remove 2 cores, and to find
what a confirmation waits for on a gateway.

## Method

Virtual machines with a tunnelled network. One machine of 8 cores ran a full node and three gateway-only nodes. Each had the load of a gateway at the peak:
11,100 clients, twelve streams, 23 checkpoint requests and 2,150 checkpoints of 1.4 KB a second, as NDJSON without TLS. Crews had one or two members, so that
a gateway shares as few rows between clients as it does among 36.

The same code took 57 to 69 µs in different runs, so **the three gateways ran different builds at the same time**, and only figures of one run are compared.
Two gateways with the same build differed by 0.6 µs. A figure is the CPU time of the `gateway` threads divided by the checkpoints, over about 30 s after
40 to 50 s of warm-up. One µs is 0.08 cores at the peak. The full peak was not run.

## Roofline and profile

| µs for each checkpoint | Before | Lower bound |
|---|---|---|
| `send` in the kernel. A checkpoint was already one write and one system call | 9.3 | 9.3 |
| Netty's buffer, pipeline and promise | 4.4 | 0.1, for one copy |
| Zstandard; the code around it | 9.0; 3.7 | 3.5 with warm caches; 0 |
| Encoding three lines. A shared row was already encoded once | 6.5 | 1.6 with warm caches |
| The session; applying the feed | 6.0; 3.2 | About 2, for 20 cache misses |
| Checkpoint requests, at about 0.6 ms each | 6.2 | Not estimated |
| `epoll`, timers and the rest | 13.5 | Not estimated |
| Total, with the profiler | 61.8 | About 17 |

The gap is cold caches. A loop woke 230 times a second, and on average handled five checkpoints before it slept again. With `gateway.thread_count: 1`,
a gateway woke half as often and took 46.6 µs instead of 57.6, so a wake-up costs about 100 µs. The benchmark's rows take 3.5 µs to decompress in a warm loop, and
8.2 µs when each batch of twelve starts cold with four of 48 dictionaries.

## Steps

Each comparison is one run unless it lists several.

| Step | Its own effect | Decision |
|---|---|---|
| Encode into the loop's buffer, with a JSON writer that scans eight bytes at a time | 69.1 to 66.9 µs. In one JVM, three times: 2.7 to 4.1 µs became 1.6 to 2.2, and 2.8 KB of garbage 1.5 KB | Kept |
| Decompress in the context's own buffer | 66.9 to 67.2 µs, which is no gain. In profiles of different runs, the code around Zstandard fell from 0.41 to 0.26 of Zstandard's own time, or about 1.3 µs | Kept, on weak evidence |
| Keepalive deadlines in one array | 67.4 to 68.0 µs, so no gain on the loops. G1's refinement thread fell from 0.013 to 0.010 cores, which is 0.1 at the peak | Kept |
| Move a stream's socket to its rule set's loop | 68.5 to 59.8 µs, and 59.3 to 51.2. Wake-ups fell from 470 to 320 a second | Kept |
| Store no unchanged reference in a session | Refinement fell from 0.010 to 0.006 cores, and from 0.008 to 0.006 | Kept |
| Send a small chunk straight to the socket | 54.5 to 53.2 µs, 49.9 to 46.4, and 51.8 to 48.9 | Kept |
| Encode twelve clients' lines, and then flush all twelve | 57.0 to 57.4 µs, and 46.0 to 43.8 | Not kept: no consistent gain |
| Align the gateway's tick with the feeds' timers | 57.0 to 56.3 µs, and 46.0 to 43.9 | Not kept: a fixed rate would also replay missed ticks after a pause |
| Run all rule sets on one loop | 59.8 to 57.5 µs, and 48.6 to 47.2 | Not kept: rule sets would no longer resolve reconnecting clients in parallel |
| One loop by default | 57.6 to 46.6 µs | Not kept: handshakes and tokens of a mass reconnection would have one thread |

All kept steps together, in three runs that rotated the builds among the gateways:

| | Before | After |
|---|---|---|
| µs for each checkpoint | 67.4; 58.6; 64.0 | 53.2; 46.4; 48.9 |
| Cores of G1's refinement in one gateway | 0.012 in each | 0.004; under 0.005; 0.005 |
| Mean wait of a confirmation for its write, ms | 0.23; 0.21; 0.21 | 0.20; 0.15; 0.17 |

Scaled to the peak, that is about 1.15 cores on the loops and 0.25 in refinement, **which misses the aim of 2**. The two of these runs that reached their verdict had no violation. In one of them, the
client's legs of one confirmation took 152 ms, and the cause was not examined.

The runs of single steps mostly ended before the benchmark's verdict, so they show only CPU time.

With one rule set, the moved sockets all share one loop, which could slow a large fan-out. One run of each build sent a row to all 44,000 clients about every 3 s. Propagation took
365 / 1,450 ms (p50 / p99) before and 358 / 1,303 after, and a checkpoint 26 µs and 23. Both runs had no violation, and both failed the confirmation limit of 100 ms, with 1,188 and 778 ms. The traces attribute over 90% of that
excess to the source, and the generator's loops stalled for over 500 ms, so the machines may hide a difference.

Netty's maintainers advise against moving a channel between loops, because callbacks on the old loop can still run. The gateway therefore moves a socket only between its
request and its session, when it has no timer. WebSocket streams have timers by then, so they do not move, and they and TLS streams always write through the pipeline.

## Other row formats

Batches of twelve rows of about 1 KB, after a sleep and with the second-level cache overwritten. Each cell has the µs for a row and its compressed size.

| Dictionary | Text | JSON |
|---|---|---|
| Trained, 48 in use, as today | 8.2, 0.47 | 7.1, 0.21 |
| Trained, 4 in use, as with one stream | 6.7, 0.47 | 4.6, 0.21 |
| Content only, so that each row has its own entropy tables | 7.6, 0.52 | 6.8, 0.26 |
| None | 5.5, 0.57 | 4.3, 0.45 |

No format saves more than 0.25 cores on the gateways, so none was requested.

## What a confirmation waits for

**The guess that confirmations queue on the gateway's loops was wrong.** In a quiet run, the client's legs took 2.9 / 6.2 ms (p50 / p99), of which the wait for the socket
write was 0.26 / 0.83. `submit` took 0.3 / 1.6 ms and `feed` 0.35 / 1.6. A young collection paused a gateway for 5 to 7 ms once in 16 s, which reaches only the p99.9.

In a run of the same load in which all threads were a third slower, the client's legs took 4.9 / 12.7 ms, and young pauses 11 to 24 ms. The gateway's threads then waited
for a core for about 180 µs at each wake-up instead of 60, although the processes used under half of the machine. So the tail follows the machine's scheduling. The gateway can only need fewer wake-ups, and
moving the socket removes one from half of all confirmations.

## What is left

The kernel's `send`, Zstandard and the remaining wake-ups are about 10 µs each. Holding pushes for some milliseconds would save wake-ups, but it would delay clients, and was not tried.
The path of a checkpoint request has no part above a quarter of its 0.6 ms; the largest is the token's verification. A gateway's RPC threads take another 20 µs for each checkpoint.
