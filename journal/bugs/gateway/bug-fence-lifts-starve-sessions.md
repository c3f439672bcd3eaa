# After a partial rollback, the users of the slower stream received no checkpoint

- **Found by** an independent model tester. It was a regression of 56c235d0, and was never released.
- **Symptom.** A migration went to 100% and back to 50% on the DocumentDB simulator, with 16 editing users. One stream's catalog checks took 900 ms.
  Its users waited for all 30 s of the load. Before that commit, each edit was confirmed within 1.9 s.
- **Cause.** The other users' requests fenced that stream about every 500 ms, and it lifted each fence at once. Each lift made its sessions discard their outstanding
  cutover request and await a new one, so a request that took longer than that interval released none of them.
- **Fix.** The commit's product code is reverted.
- **Test.** `UnroutedStreamTest.confirmsEditOnStreamThatLiftsFenceDuringEachCatalogCheck`.
- **Cost.** The case that the commit fixed was open again, until [the stream itself checked](bug-bypassed-stream-confirms-early.md#the-fix-in-the-stream-060). It needed a gateway that misses two routing changes and a rename, drop or `$out`
  on DocumentDB, whereas this bug needed only a slow stream.
