# HAProxy keeps the streams of a silent client port

- **Found by** an independent model tester.
- **Symptom.** If only a node's client port falls silent, its open streams stay for 60 s.
- **Cause.** The script probes the admin port, which answers from its own thread.
- **Fix.** None. Probes of the client port, or short TCP keepalives, would also disconnect all clients of a node that is only busy or congested.
  [That happened](../../gateway/probes-under-congestion.md) with HAProxy's own checks. A probe that counts only while the admin port reports an idle gateway was considered and not built:
  a full accept queue silences the client port too, while its open streams work.
- **Tests.** `SilentClientPortIT` is expected to fail.
