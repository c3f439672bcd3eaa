# A failed renewal deleted the certificate and its key

- **Found by** an independent model tester.
- **Symptom.** `certificates --renew` without `ca.key` failed, and both of the node's files were gone. In a mistyped directory it created a new authority and succeeded.
- **Cause.** The command deleted the files to pass its own check against overwriting, and then took the path of a first certificate.
- **Fix.** A renewal requires both files of the authority. Every certificate is checked against `ca.crt`, because a `ca.key` of another authority also gave an unusable one. Both files are written under temporary names first.
- **Tests.** `CertificatesCommandTest`, of which two were expected failures.
- **Cost.** None.
- **Remainder.** A second tester replaced a working pair with `--hosts a.example:8080` or `--validity 0d`. Both are now refused (`keepsCertificateIfTheNewOneWouldBeUnusable`).
