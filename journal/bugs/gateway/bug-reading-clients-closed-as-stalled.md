# Clients that read a large row steadily were disconnected as stalled

- **Found by** an independent model tester, with 100 clients that read a row of 12 MB at 1 MB/s.
- **Symptom.** None finished, because each attempt was closed after 2 s and started the row again.
- **Cause.** Only the end of a whole write counted as progress. The wait for an encoding worker also counted against the client.
- **Fix.** A client is stalled only if a write is pending and the kernel has sent no data (`TCP_INFO`). Netty's progress events were rejected, because they come only when a
  third of the socket's buffer is free. Slow clients now keep their buffers, so large rows [are limited to half of the budget](bug-shared-page-exhausts-direct-memory.md).
- **Test.** `LargeRowTest.keepsClientThatReadsOneRowSlowlyWhileTheBudgetIsExhausted` failed without the fix.
- **Cost.** Slow downloads of large rows delay other large rows on their node. Without Linux's native transport, only whole writes count, as before.
