# Downloads that a confirmation awaited ignored the send budget

Found by an independent model tester.

**Symptom.** 800 clients reconnected with an edit each and downloaded rows of 800 KB slowly. A node with a send budget of 85 MiB buffered 640 MB, and exited with `OutOfMemoryError`.

**Cause.** A confirmation was exempt from the budget, and a session's confirmation is due until its next whole checkpoint, so for a whole download. Lines below 64 KiB were exempt too. Both
exemptions were bounded only by the number of connections.

**Fix.** `SendBudget` has no exemption. Confirmations have a reserve of a quarter of the budget. A checkpoint that has passed 64 KiB can use only half of that reserve, so downloads cannot keep small confirmations out.

| Rejected | Reason |
|---|---|
| Take the reserve from the budget | Lowers the documented limit for everybody, and with it the point at which stalled readers are closed |
| Require `used + bytes <= limit` | A row of 15 MB would wait for as long as small lines keep the budget in use |

**Tests.** `SendBudgetTest`; both of its tests of the reserve failed without the fix. `SessionTest.sendsOnlyConfirmationsWhileSendBudgetIsExhausted` had asserted that a confirmation passes at 1,024 times the budget, and now
asserts it at the budget.

**Cost.** The formula for a node's memory has 2.5 instead of 2.25 times `max_buffered_bytes`. Once the reserve is used too, confirmations wait until sockets accept data or stalled readers are closed.

**What remains.** Users have no shares of the budget.
