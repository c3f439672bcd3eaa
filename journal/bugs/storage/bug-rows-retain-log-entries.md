# A gateway's recent rows kept their whole log entries on the heap

Found by an independent model tester.

**Symptom.** With 4 KB documents, 1% of them for a connected user, a node with a heap of 512 MB exited with `OutOfMemoryError` during a backlog of 800 MB or one
transaction of 600 MB.

**Cause.** A decoded operation's key and row are views of its log entry, and a feed message to the same node is passed by reference. The gateway's limit of 16 MiB
and the feed's window count only the rows. Without a checkpoint, nothing evicted 3 MB of rows that kept 308 MiB of entries reachable.

**Fix.** `FeedServer` copies the rows of a message to its own node, so the window also bounds the heap of a gateway that is behind. `StreamView` copies those of a
remote message, because the rows of widely shared buckets are retained ten times as long as the rest of their message. A row in many buckets is copied once.

**Tests.** `FeedTest.sendsCopiesOfRowsToSubscriberOnSameNode`, `StreamViewTest.retainsCopiesOfRowsInsteadOfTheirMessage`.

**Cost.** One copy of each row that a gateway receives, not measured.
