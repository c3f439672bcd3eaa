# One memory budget

**Problem.** Seven classes each took a share of the heap, and `doctor`, the configuration page and the sizing page gave three
formulas for a node's memory. None counted the gateway's direct buffers. Added up, with eight streams, the limits on the heap were
106% of a 1 GiB heap, and 89% at 4 GiB, where the replicator's and the spool's caps apply. These are sums of limits, not measurements.

| Option | Result |
|---|---|
| Keep the shares and only document them | A small node can still fill its heap while every buffer is within its limit |
| Scale all shares down | Changes the replicator's and Raft's sizes, which were chosen by measurement |
| Subscriptions get what the others leave of 90%, at most half (chosen) | Nothing changes from about 3.7 GiB. At 1 GiB, `max_buckets` falls from 524,000 to 355,000, and a client beyond it gets 429 |

The budget ignores roles, so a gateway-only node with a small heap admits fewer buckets than it could; `max_buckets` overrides it.
It counts eight Bloom filters, and `ReplicatedLog`'s limit on pending entries and the feeds' windows are fixed sizes outside it.
No run has filled all buffers at once.
