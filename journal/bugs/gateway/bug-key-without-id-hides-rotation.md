# A cached key without an ID made the gateway refuse tokens of a new key

Found by an independent model tester.

**Symptom.** While a key without `kid` was cached, a token signed with a newly published key got 401 `TOKEN_SIGNATURE_INVALID`.

**Cause.** A request waited for a JWKS fetch only if no key matched its header, and a key without `kid` matches every header of its algorithm.
The failed signature started a fetch, but the request did not wait for it.

**Fix.** Such a request waits like one with an unknown key, under the same limits, and is then verified again.

**Test.** `TokenVerifierTest.waitsForFetchWhenKeyWithoutIdHasNotSignedToken`.

**Cost.** With a JWKS URL and a public key without `kid`, an invalid signature is checked twice and refused up to 5 s later. Meanwhile it counts
towards the limit of 1,000 waiting requests.
