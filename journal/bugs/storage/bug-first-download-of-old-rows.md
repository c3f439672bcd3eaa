# An interrupted download of old rows started again

Found by an independent model tester, with the Node SDK, a bucket of 8 MB and a link that broke after every 3 MB.

**Symptom.** If the rows were older than `resume_window`, every connection started the bucket with CLEAR, and the first sync never ended.

**Cause.** A client reports only an operation ID. Below the resume floor, storage cannot tell a client that received that ID a minute ago from
one that received it months ago and holds a row whose REMOVE has expired. The page's continuation tells them apart, but only the session held it.

**Fix.** The client stores the continuation, as the name of an extra bucket with one MOVE (`ResumeMarker`). The gateway adds and removes these
buckets with `checkpoint_diff` lines between the pages, and a completed checkpoint has none. A reported marker counts only if its operation ID is
the reported position of its bucket, and storage still answers CLEAR if a REMOVE that the continuation needs has expired.

| Rejected option | Reason |
|---|---|
| Resume, and let a checksum mismatch restart a stale client | MOVE preserves the sum, so the stale client's checksum matches and it keeps the removed row |
| Resume if no REMOVE above the position has expired | Helps only buckets from which nothing was removed |
| Remember each client's download on the server | The server does not know whether the client stored the page with CLEAR, which can end at the client's old position |
| Always send the marker before its page | The same counterexample; it is a test |

**Tests.** `ResumeMarkerTest`, and `BucketStoreTest.continuationBelowResumeFloor*`. The latter replace an expected-to-fail test that required storage to resume
from the operation ID alone, which is the first rejected option. Of the real SDKs, only the Node SDK was run.

**Cost.** Three short lines for each page below the floor. The continuation has one more byte, which earlier releases ignore; a download that one of
them serves still starts again. A download also starts again once if the floor passes its position while the client is disconnected.
