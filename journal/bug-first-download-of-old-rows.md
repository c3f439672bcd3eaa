# An interrupted download of old rows starts again (open)

- **Found by** an independent model tester, with the Node SDK, a bucket of 8 MB and a link that broke after every 3 MB.
- **Symptom.** If the rows are older than `resume_window`, every connection starts the bucket with CLEAR, and the first sync never ends.
- **Cause.** A client reports only an operation ID. Below the resume floor, `PageReader.resumeDownload` cannot tell a client that received that ID a minute ago from
  one that received it months ago and holds a row whose REMOVE has expired.
- **Test.** `BucketStoreTest.downloadBelowResumeFloorKeepsItsProgressAcrossAReconnect` is expected to fail.

No fix has been built. These were considered, by reading:

| Option | Result |
|---|---|
| Resume, and let a checksum mismatch restart a stale client | Unsafe. MOVE preserves the sum, so the stale client's checksum matches and it keeps the removed row |
| Resume if no REMOVE above the position has expired | Exact, and needs a field in `BucketHead`. It helps only buckets from which nothing was removed |
| Remember each client's download in a gateway's memory | Lost when the client reconnects to another node |
| Announce an extra bucket whose one MOVE has the checkpoint at which the download began, and send it after the first page | The client then stores and reports the proof itself. It needs a test with each SDK |
