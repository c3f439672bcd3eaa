# A node that copied partitions from release 0.1.0 or 0.2.0 exited at every start

- **Found by** an independent model tester, with random faults in a half-upgraded cluster.
- **Symptom.** An upgraded node with an empty disk exited with a `NullPointerException` in `StreamHead.writeTo`.
- **Cause.** `CopySession` carries a `StreamHead` as JSON, and those releases send no `rules`.
- **Fix.** The field defaults to the initial revisions, the only ones that those releases have. It costs nothing.
- **Test.** `JsonCompatibilityIT` loads the jars of each release, fills every record that is sent or stored as JSON, and decodes it with the other
  release, in both directions. Without the fix it reported `CopySession.head.rules` as the only missing field. It does not judge whether 0 or `false` is the
  right default of a new primitive field, and it tries only the first constant of an enum.
