# A key signed for every listed issuer

Found by a model's review of the changed tests.

**Symptom.** With two issuers in `gateway.issuers`, a key whose member `issuer` named the first also verified tokens of the second.

**Cause.** [A fix](bug-other-software-refused.md) for Entra ID's version 1.0 tokens let the list override the member for every provider.

**Fix.** The member always applies. The only other issuer that a key may sign for is Entra ID's version 1.0 form of the same tenant, and only if it is listed.

**Test.** `TokenVerifierTest.checksIssuerAgainstKeyAndConfiguration`. Two of its cases had asserted the override and now assert the refusal; four cases failed without the fix.

**Cost.** A provider whose keys name another issuer than its tokens is refused again, unless it is Entra ID.

**What remains.** Most providers' keys have no such member, and those still sign for every listed issuer. `refusesKeyWithoutIssuerForTokenOfAnotherListedProvider` is expected to fail. Neither the key nor its URL says whose it is:

| Option, by reading | Problem |
|---|---|
| Match the host of the JWKS URL with the issuer's | Providers serve keys from other hosts, and tenants share one host, so it both refuses good tokens and accepts wrong ones |
| Fetch each issuer's discovery document | An issuer need not be a URL, or reachable from the nodes |
| A setting that pairs URLs with issuers | Sound, but a new setting, and no protection by default |

An operator can add the member `issuer` to an inline key.
