# A node that reconnected to a copy answered one request early

Found by an independent model tester, in [the verification of connections](bug-node-routed-to-copy.md).

**Symptom.** The source was stopped and copied while the nodes ran. The first node to reconnect reached the copy, and a pending request was confirmed without its edit.

**Cause.** Two checks preceded a wait. The writer checked its connection, and the driver then waited for any server. The spool checked it when a read arrived, and the read then waited for events.
The reconnection was also noticed up to a heartbeat late: the driver uses a server after its monitor's handshake, for which it reports no heartbeat. With only the first two fixed, the script failed 11 of 12 runs.

**Fix.** A bump repeats the check once the driver has selected the server. The spool repeats it when each reply is ready.
`ReconnectionDetector` inspects the servers at each selection.

**Tests.** `SentinelServiceTest.writesNoStampToCopyThatAppearsWhileBumpAwaitsServer`, `SentinelCollectionIT.sendsNoBumpThroughConnectionThatCallerRefuses`, `SpoolMethodsTest`,
`SentinelCollectionIT.raisesConnectionGenerationBeforeFirstCommandInsteadOfAtFirstHeartbeat`.

**Cost.** A bump that waits during a failover fails, and is repeated after the verification.
