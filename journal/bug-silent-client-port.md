# HAProxy keeps the streams of a silent client port

- **Found by** an independent model tester.
- **Symptom.** If only a node's client port falls silent, its open streams stay for 60 s.
- **Cause.** The script probes the admin port, which answers from its own thread.
- **Fix.** None. Probes of the client port, or short TCP keepalives, would also disconnect all clients of a node that is only busy or congested.
- **Tests.** `SilentClientPortIT` is expected to fail.
