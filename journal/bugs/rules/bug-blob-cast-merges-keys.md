# A blob that is cast to text can match another blob (open)

- **Found by** a review by a model, in the entry on [invalid UTF-8](../../rules/invalid-utf8.md).
- **Symptom.** With `CAST(owner AS text)`, or a text function of a blob, two blobs that differ only in invalid UTF-8 give one row ID, bucket or join key. A user then gets another's rows.
  `hex(owner)` and `base64(owner)` are exact.
- **Cause.** `SqlValues.toText` substitutes U+FFFD at once for a blob, whereas a string keeps a marker for each invalid byte.
- **Failed attempt.** Decoding a blob with the same markers was built. It separates the keys, but a user with `CAST(uuid_blob(auth.user_id()) AS text)` then loses its own rows too:
  a request's value that has a marker is refused, so that an escape sequence cannot select such a key. `InvalidUtf8Test.givesUserTheRowsOfItsOwnBlobKey` failed with that change.
  It would also leave stored rows in buckets that no rewritten lookup or request names any more.
- **Not tried.** A second `bucketFormatVersion` for new streams, with markers of its own for blobs, would avoid both. Existing streams would keep the bug until a migration.
- **Test.** `InvalidUtf8Test.givesUserNoRowOfAnotherBlobKey` is the expected failure.
