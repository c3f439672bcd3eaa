# `loadBalanced=true` ended `doctor` and every stream with a NullPointerException

- **Found by** an independent model tester.
- **Symptom.** The node accepted the option and replicated nothing. `doctor` printed only a stack trace.
- **Cause.** In that mode the driver calls no server selector, so a session never learned its server. `doctor` caught only the source's own exceptions, and printed its table last.
- **Fix.** `ClientSettings` refuses the resolved connection mode, which also covers a TXT record, with `SOURCE_SETTINGS_INVALID`. Any exception in a check of the source becomes one finding beside the others.
- **Not built.** Support for the mode needs cursors that are pinned to a socket, and a round and its listing on one mongos.
- **Tests.** `SourceValidationTest.refusesLoadBalancedModeOfTxtRecord`, a case of `refusesOptionThatItCannotApplyByName`, and `SourceRequirementsIT.keepsOtherFindingsAfterUnexpectedException`. The last failed when `SourceChecker` let the exception escape.
- **Cost.** None; the option never worked.
