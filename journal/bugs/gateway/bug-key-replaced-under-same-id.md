# A key that was replaced under the same ID was refused for five minutes

- **Found by** an independent model tester.
- **Symptom.** Tokens of the new key got 401 until the next periodic JWKS fetch.
- **Cause.** Only an unknown `kid` started a fetch.
- **Fix.** A failed signature starts one too. That request is still refused at once, and its retry succeeds.
- **Test.** `TokenVerifierTest.fetchesKeyThatWasReplacedUnderSameId` failed without the fix.
- **Cost.** Invalid signatures cause up to one fetch every 2 s.
