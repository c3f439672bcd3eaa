# A reconnection to the source could deadlock a reader's node

- **Found by** an independent model tester, in a change that no release had (b29deac0). It took 28 to 42 elections or dropped connections, on MongoDB too.
- **Symptom.** The node stayed unreachable without exiting, and held its clients' checkpoint requests.
- **Cause.** The [pipelined cursor](../../source/pipelined-cursor.md) added two methods that never block, and calls them on an RPC thread. `GuardedSource` checks every method that it does not list,
  and after a reconnection that check waits for peers, whose replies need that thread.
- **Fix.** Both methods are exempt, because they use no connection. The other new method, `sampleKeys`, reads the source and stays checked.
- **Test.** `SentinelServiceTest.verifiesNoConnectionInCursorMethodsThatMustNotBlock` failed without the fix.
