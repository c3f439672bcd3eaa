# On a slow link, one large entry stalls a gateway's feed

- **Found by** an independent model tester.
- **Symptom.** With 10 Mbit/s to a gateway, one document of 10 MB stopped all its clients' changes for over 90 s instead of 8 s. The link carried 112 MB meanwhile.
- **Cause.** The feed measured silence between whole messages, for at most 2.7 s. The gateway then subscribed again, discarded the entry on its arrival,
  and the leader queued another copy. Every call with a large response had the same fault: storage pages after 3 and 5 s, a storage node's batch after 11 s, spool reads after 3 s.
- **Fix.** The frame decoder reports each read that continues an incomplete frame. A call's timeout omits that time, and a feed is not silent during it.
  `ReplicaRouter` starts no request after its timeout, but awaits those in flight.
- **Rejected.** Counting every byte of the connection as progress would let other streams' heartbeats, or other calls' replies, hide a handler that never answers.
- **Tests.** `FeedTest.deliversEntryWhoseTransferExceedsSilenceTimeout`, `RpcTest.timesOutOnlyWhileNoResponseIsArriving` and `ReplicaRouterTest`.
- **Cost.** A read of storage whose replicas are silent fails after up to 8 s instead of 5 s.
- **Limits.** A large request does not extend its own timeout; Raft's appends keep what has arrived. A stream still reopens its cursor on the spools if one reply takes
  longer than its stall timeout.
