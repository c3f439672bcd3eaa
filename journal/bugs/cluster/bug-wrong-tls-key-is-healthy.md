# A node with a TLS key of another certificate was ready and healthy

Found by an independent model tester.

**Symptom.** After a renewal that replaced only the certificate, every client's handshake failed and `status` reported no problem.

**Cause.** Only `doctor` compared the key with the certificate.

**Fix.** `TlsFiles.createServerContext` runs a handshake in memory, so the node stops at its start, for each of its three ports.

**Tests.** `HttpEndpointTest.refusesTlsKeyOfAnotherCertificate`. The reproduction on real processes passes.

**Cost.** One handshake for each TLS port at the start.
