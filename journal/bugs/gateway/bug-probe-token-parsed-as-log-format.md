# A read-only token with `%` made the shipped HAProxy configuration invalid

- **Found by** an independent model tester.
- **Symptom.** HAProxy did not start, and reported "no such format variable".
- **Cause.** The configuration expanded the environment variable into the value of `set-header`, which HAProxy then parses as a log format.
- **Fix.** The sample fetch `env` reads the variable, so its value is never parsed.
- **Test.** `ProbeTokenIT` failed without the fix.
- **Cost.** None.
