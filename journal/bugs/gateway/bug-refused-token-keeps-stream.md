# A token kept its sync stream after its key or audience was removed

- **Found by** a review by a model, among the documented limits.
- **Symptom.** After a leaked key was removed from the JWKS, or an audience from a rule set, open sync streams received new rows until their tokens expired: 24 hours by default.
- **Cause.** The gateway checked the signature once for each connection, and the audience again only when the rules changed.
- **Fix.** A change that narrows a rule set's token policy checks every session. A fetch that changes a JWKS checks every stream's key and issuer against the last
  sets that had a key, so an outage, the expiry of the cached keys or an empty set ends no stream. A stream that opens during that check repeats it for itself.
  The stream ends without `token_expires_in`, so an SDK waits for its retry delay instead of reconnecting at once with a token that is refused.
- **Tests.** `AdmissionTest.endsSessionOfRemovedAudienceBeforeTheNextRow` and `KeyRemovalTest` failed without the fix. The first replaces
  `servesSessionOfRemovedAudienceOnlyUntilTheRulesChangeInPlace`, which asserted the bug. `TokenVerifierTest.revokesVerifiedTokenOnlyIfFetchedKeysRefuseIt` covers the outages.
- **Cost.** About 100 bytes for each stream. A provider that removes a key before its tokens expire now disconnects their clients until they fetch new tokens.
- **Rejected.** Verifying each signature again would keep every token in memory, and cost seconds of CPU time at each rotation.
- **Remains.** A gateway notices a removal at its next fetch, within 5 minutes. No command revokes one user's token; a lookup in the rules removes that user's rows.
