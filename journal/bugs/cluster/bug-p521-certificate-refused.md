# A node with a valid P-521 certificate did not start

Found by an independent model tester, in the [check of the TLS key](bug-wrong-tls-key-is-healthy.md). No release had it.

**Symptom.** The node exited with `NO_COMMON_SIGNATURE_ALGORITHMS`, although clients could use the certificate.

**Cause.** The check's handshake used BoringSSL's client, which by default offers fewer signature algorithms than its server can use.

**Fix.** That client is now the JDK's.

**Test.** `HttpEndpointTest.acceptsTlsKeyOnCurveP521`.

**Cost.** None.
