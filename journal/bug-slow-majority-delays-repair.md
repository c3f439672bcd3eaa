# A repair of the sentinel waits while majority writes take over 1 s

**This bug is open.**

- **Found by** a model, while it worked on another bug.
- **Symptom.** While the source's majority writes are slow, the writer neither reports nor repairs a sentinel that its bumps do not match.
- **Cause.** The writer needs an acknowledged marker to exclude a deposed primary, and every write has the fixed timeout of 1 s.
- **Why it is not fixed.** A timeout that grows would also grow during an outage of the majority. One write on a frozen socket would then block the writer's only thread, and all confirmations, for that long.
- **Test.** `SentinelCollectionIT.readsLatestSentinelWhileWritesExceedOperationTimeout` is expected to fail.
