# On DocumentDB, a gateway that missed a cutover and its rollback confirmed an edit early

- **Found by** a model, while it fixed [a related bug](bug-bypassed-stream-confirms-early.md). It was not shown with real processes.
- **Symptom.** A session stayed on the old stream, because its gateway's copy of the metadata skipped both routing changes. In between, another gateway answered the client's request without the
  old stream. That stream then lifted its fence, and completed the answer before a catalog check could find an earlier rename, drop or `$out`.
- **Cause.** Only a routing change made a connected session await a cutover request, and a copy of the metadata can lag and skip versions.
- **Fix.** `FenceMonitor` relies on the fence, whose generation only rises. When a stream has lifted a fence, each session whose user it may have bypassed awaits a new cutover request.
  A fence that the gateway does not know is at least at the ceiling that it knows. So a head above that ceiling, or above an unlifted fence, is served only after newer metadata has arrived or been read.
- **Rejected.** A catalog check before a stream publishes above its fence can starve a lagging stream, which is fenced again 500 ms after each lift. Announcing such a head without a write checkpoint
  failed `RandomizedSyncTest`, whose client expects one in every checkpoint after the first that had one.
- **Tests.** `UnroutedStreamTest.withholdsBypassedStreamAtGatewayThatMissesBothRoutingChanges` and `withholdsBypassedStreamAtGatewayThatSkipsVersionsOfMetadata` fail without the fix.
  `confirmsAboveCeilingOfStaleMetadataCopy` and `servesHeadThatIsAboveCeilingOfLatestMetadata` show that the wait ends.
- **Cost.** On any source, those sessions pause for one sentinel round trip after each lift. After a partial rollback, a lagging stream can be fenced so often that they receive nothing until it has caught up.
  A gateway that missed the last raise of the ceiling before the metadata lost its majority serves nothing above the previous ceiling.
