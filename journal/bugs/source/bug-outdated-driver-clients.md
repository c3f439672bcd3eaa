# No node reached a rebuilt replica set, or used a recreated user

Found by an independent model tester.

**Symptom.** Until the nodes were restarted, they reported `SOURCE_UNAVAILABLE` after the replica set was rebuilt or its only member ran standalone, and
`SOURCE_ACCESS_DENIED` after the user was dropped and created again. New clients with the same URI worked.

**Cause.** Each driver client lived as long as the process. The driver never accepts a lower election ID, never adds a removed seed again, and keeps
connections in its pool after the server has logged them out.

**Fix.** While a client has no writable server or has been logged out, `ClientRecovery` tries a new client every 3 s. After a logout, one successful trial
replaces all clients. A client without a primary is replaced after two, so an election ends no cursor on a secondary. A missing privilege has the same
error code as a logout and can recur at every poll, so only the message "requires authentication" counts.

A new client can accept a deposed primary. That is safe, because the writer reports sentinel damage only after a majority-acknowledged write on the same server.

**Tests.** `ClientRecoveryIT`. The tester's three reproductions passed.

**Cost.** One thread, and during an outage one more connection attempt to each server every 3 s.
