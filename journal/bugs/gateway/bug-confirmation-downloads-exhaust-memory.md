# Downloads that a confirmation awaited ignored the send budget

Found by an independent model tester.

**Symptom.** 800 clients reconnected with an edit each and downloaded rows of 800 KB slowly. A node with a send budget of 85 MiB buffered 640 MB, and exited with `OutOfMemoryError`.

**Cause.** A confirmation was exempt from the budget, and a session's confirmation is due until its next whole checkpoint, so for a whole download. Lines below 64 KiB were exempt too. Both
exemptions were bounded only by the number of connections.

**Fix.** `SendBudget` has no exemption. Confirmations have a reserve of a quarter of the budget. A checkpoint of more than 64 KiB gets a share of that reserve in inverse proportion to its bytes so far, so no download can keep a smaller confirmation out.

| Rejected | Reason |
|---|---|
| Take the reserve from the budget | Lowers the documented limit for everybody, and with it the point at which stalled readers are closed |
| Half of the reserve for every checkpoint above 64 KiB | The first fix. A second model tester kept that half full with 140 slow downloads, and a fast client's edit of 100 KB went unconfirmed for 180 s |
| Require `used + bytes <= limit` | A row of 15 MB would wait for as long as small lines keep the budget in use |

**Tests.** `SendBudgetTest`; two of its tests failed without the fix, and a third with the first fix. `SessionTest.sendsOnlyConfirmationsWhileSendBudgetIsExhausted` had asserted that a confirmation passes at 1,024 times the budget, and now
asserts it at the budget.

**Cost.** The formula for a node's memory has 2.5 instead of 2.25 times `max_buffered_bytes`. Once the reserve is used too, confirmations wait until sockets accept data or stalled readers are closed.

**What remains.** Users have no shares of the budget.
