# `node remove` never returned with the URL of the removed node

Found by an independent model tester.

**Symptom.** The node left and exited, and the command polled it for a day.

**Cause.** The command knew no other URL and ignored all failures.

**Fix.** It first reads the other nodes' admin URLs from the status, and uses those that protect the token as well as a given URL does. It fails with
a message once no node has answered for a minute.

**Tests.** `NodeRemovalTest`. The reproduction on real processes passes.

**Cost.** None.
