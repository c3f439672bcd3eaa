# A large row made every throttled copy session time out

Found by an independent model tester.

**Symptom.** With `copy_bytes_per_second: 300KB` and rows of 11 MB, a replaced node never got their partition.

**Cause.** A chunk cannot split a record. After a large one, the sender waited for its rate limiter inside the next call, for longer than that call's timeout. The
receiver's limiter could likewise outlast the sender's idle timeout.

**Fix.** No timeout depends on the rate any more. A throttled sender keeps its chunk and answers with one that has no records, which every release accepts. A throttled
receiver sends keepalive requests, which earlier releases refuse without an effect.

**Test.** `CopySourceTest`.

**Cost.** One small call every 2 s for each throttled session.
