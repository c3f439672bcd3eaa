# A repair of the sentinel waited while majority writes took over 1 s

- **Found by** a model, while it worked on another bug.
- **Symptom.** While the source's majority writes were slow, the writer neither reported nor repaired a sentinel that its bumps did not match.
- **Cause.** The writer needs an acknowledged marker to exclude a deposed primary, and every write had the fixed timeout of 1 s.
- **Fix.** That marker has a `TimeoutLevel` of its own, which grows after consecutive timeouts on a server that answers heartbeats. Bumps keep the fixed timeout,
  because a frozen socket would otherwise block all confirmations for as long as an earlier outage of the majority had made it.
- **Test.** `SentinelCollectionIT.readsLatestSentinelWhileWritesExceedOperationTimeout`.
- **Cost.** If a socket freezes during that marker's write after the timeout has grown, that node's writer waits for the longer timeout.
