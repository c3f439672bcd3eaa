# Tokens with a huge `nbf` or an unknown `crit` header were accepted

Found by an independent model tester.

**Symptom.** A signed token with `nbf: 1e300` was valid at once, and so was an EdDSA token with a critical header that the gateway does not know.

**Cause.** The library's conversion to milliseconds overflows. The EdDSA check uses the JDK and omitted the library's check of critical headers.

**Fix.** Times outside the range of that conversion are refused, and EdDSA applies the same header policy as the other algorithms.

**Tests.** `TokenVerifierTest.refusesTimeThatOverflows` and `verifiesEdwardsSignatures`.

**Cost.** None.
