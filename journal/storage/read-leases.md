# Read leases

A download must be able to finish its checkpoint [however fast the rows change](../bugs/storage/bug-slow-download-never-completes.md), but a client must not be able to fill a disk.
Only the chosen option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| A longer `compaction_delay` | Retains the garbage of every bucket, and a slower link always exists |
| Hold the whole store's horizon for the oldest download | One slow client retains the writes of all users |
| Lease every download | Most downloads lose nothing by a restart, and a wave of connects would send a lease for each |
| Renew the lease with each page | One row can take longer than a lease, and only one replica sees the page |
| A RocksDB snapshot for each download | Pins all files, and binds the download to one replica |
| **Lease single buckets on every replica, after one restart, on a timer** | Chosen. The first restart costs up to one `compaction_delay` |

A lease changes no answer, because a bucket still refuses a read point that a sweep has passed. So it is neither stored nor released, and a lost call needs no handling.
Its duration of 30 s is a timer because a storage node cannot otherwise tell that a gateway has died.

The bound counts a bucket's unswept bytes, which is what the lease can add to the disk. A bucket above its equal share loses all its leases once the total is exceeded.
Ending only the oldest would need the bytes between each two leases. An equal share alone would let 10,000 nearly idle buckets take the space from one hot bucket.

A new connection starts at a current checkpoint (I7), so a lease cannot carry over to it.
