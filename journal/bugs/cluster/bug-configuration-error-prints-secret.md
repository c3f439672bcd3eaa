# A configuration error printed a secret

Found by an independent model tester.

**Symptom.** An unquoted secret that started with `*` appeared in the message "found undefined alias".

**Cause.** The message omitted the line, but not the parser's description, which names aliases and tags.

**Fix.** `YamlHints.redactProblem` removes those names and advises quoting.

**Tests.** `NodeConfigTest.omitsUnquotedSecretFromSyntaxError`.

**Cost.** None.
