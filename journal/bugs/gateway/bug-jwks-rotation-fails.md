# Two faults in the rotation of JWKS keys

Found by an independent model tester.

**Symptom.** A response that never ended stopped all later fetches. A token with a new key got 401 if it arrived within 2 s of a fetch.

**Cause.** The timeout applied to each read, not to the response. A request waited for the last fetch, which could have ended before the key was
published.

**Fix.** `JwksDownloader` limits the headers and the body to 30 s each. A request with an unknown key waits for a fetch that starts after its
arrival, still at most one in 2 s.

**Tests.** `TokenVerifierTest.abandonsResponseThatNeverEnds` and `followsKeyRotationWithRateLimitedFetches`, which used to assert the 401. No test
covers endless headers.

**Cost.** A token with an unknown key is refused up to 2 s later, so the limit of 1,000 waiting requests is reached sooner.
