# A node without any key was ready

Found by an independent model tester.

**Symptom.** The only JWKS URL answered with an empty set. Every token got 401, while the probe answered 200 and `status` listed no problem.

**Cause.** Readiness tested the time of the last fetch, and not its keys.

**Fix.** A node without any key is not ready, reports `JWKS_UNAVAILABLE` and fetches every 2 s. An empty set still drops that URL's keys, because
treating it as a failure would keep revoked keys for an hour. Beside other keys it is no problem.

**Tests.** `TokenVerifierTest.dropsKeysAndAwaitsNewOnesWhenTheOnlySetBecomesEmpty` and `acceptsEmptySetBesideAnInlineKey`. The reproduction on real
processes passes.

**Cost.** None.
