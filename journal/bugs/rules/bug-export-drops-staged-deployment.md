# The restore of an export dropped a staged deployment

- **Found by** an independent model tester.
- **Symptom.** `metadata restore` served the rules that a staged deployment revoked, and did not mention it.
- **Cause.** The restore and `RulesDigest` read the text of the stream, which during a staging is the previous one.
- **Fix.** Staged rules count like those of a migration: confirmed ones are restored, and unchecked ones need `--rules-version`. Held rules are listed and can be selected. The digest includes staged rules.
- **Tests.** `RequestedDeploymentTest.restoresStagedRules*` and `includesStagedRulesInTheDigest`, `DeploymentModelTest`.
- **Cost.** One more case in which a restore needs an option.
