# A mistyped audience was applied while no client was connected

- **Found by** an independent model tester.
- **Symptom.** After the last client had disconnected, a misspelled `--audience` or `--required-claim` applied at once, and every token got 401.
- **Cause.** Only the check of the rules used the [recent users](bug-mistyped-claim-without-clients.md).
- **Fix.** `UserSampler` has one sample, which both checks use.
- **Test.** `MistypedCommandIT.holdsMisspelledAudienceAfterLastClientHasDisconnected` failed without the fix.
- **Cost.** A deliberate restriction needs `confirm` also if the users whom it refuses have disconnected.
