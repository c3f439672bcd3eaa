# The status called running nodes unreachable while they waited for a quorum

- **Found by** an independent model tester.
- **Symptom.** Three starting nodes found no metadata quorum. The status said "It reaches 0 of 3 nodes", called the peers `unreachable`, and advised starting them.
- **Cause.** Only a node's report counted as an answer, and a node serves reports only once it has joined.
- **Fix.** Without a quorum, a node that answers heartbeats is `isolated`. `NO_QUORUM` counts it as reached, and neither that condition nor `STREAM_WITHOUT_LEADER` advises starting it.
  Its own condition keeps the code `NODE_UNREACHABLE`, with the message "is isolated".
- **Test.** `StartupStatusTest` failed without the fix.
- **Cost.** Without a quorum, a node that has just failed is `isolated` until its heartbeat times out.
