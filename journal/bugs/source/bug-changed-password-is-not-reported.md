# Status stayed healthy after the source's password changed

Found by an independent model tester.

**Symptom.** After `updateUser`, no node was reported. The next restart of `mongod` stopped all confirmations. After an election, a node whose writes were refused became a leader, and only its log said so.

**Cause.** The periodic read of the sentinel was meant to detect a wrong password, but its pooled connection stays authenticated. Writes have other connections, and their refusal reached no condition.

**Fix.** Every 15 s a node with credentials or TLS logs in through a new driver client (`LoginMonitor`). A refused password or TLS handshake gives `SOURCE_REFUSED` for that node. A refused bump counts like a refused read: the node
then neither writes nor leads. The manual has a procedure with a second user, in which no node ever has an invalid password.

**Rejected.** Treating a failed login like a refused read would make all nodes give up their working connections at once, and so cause the outage that the condition warns of.
A login on one of the existing clients would do the same, because the driver clears a pool after a failed authentication. No event announces a changed password, so the check needs a timer.

**Tests.** `ClientRecoveryIT.reportsChangedPasswordWhileOpenConnectionsKeepWorking`, `SourceRequirementsIT.reportsReplacedAuthorityWhileOpenConnectionsKeepWorking`, `SentinelServiceTest.reportsPasswordThatOnlyWriterIsRefusedFor`.

**Cost.** One thread, and every 15 s one login and a short-lived monitoring connection to each member.
