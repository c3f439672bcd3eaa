# A key rotation during a JWKS outage was reported as an invalid token

Found by an independent model tester.

**Symptom.** While the URL answered 500, a token with a new key got `TOKEN_INVALID` instead of `JWKS_UNAVAILABLE`.

**Cause.** A URL counted as unavailable only once its keys had expired, an hour after the last successful fetch.

**Fix.** A key is unknown only if the last fetch of every URL succeeded, and the request's own wait for a fetch did not time out. A running fetch alone is no evidence, because other requests with unknown keys keep one pending.

**Tests.** `TokenVerifierTest.reportsOutageForNewKeyWhileFetchesFail` and `reportsOutageForNewKeyWhileFetchDoesNotEnd`.

**Cost.** During an outage, a token with a made-up key ID also gets `JWKS_UNAVAILABLE`. Both have the status 401.
