# Invalid UTF-8 in documents

**Problem.** Up to 0.5.0, one Latin-1 byte in any selected field rejected the whole document. PowerSync substitutes U+FFFD and delivers the row.

## Values

| Option | Result |
|---|---|
| Substitute when a string is decoded, as PowerSync does | `Caf\xE9`, `Caf\xE8` and a valid `Caf\uFFFD` become one row ID, one bucket and one join key. A user could receive another's rows. Rejected |
| Substitute in columns, and still reject a document whose filter, parameter or ID reads an invalid byte | Safe, but `address ->> 'city'` decodes the whole object, so a bad byte in `street` would still hide the row. Rejected |
| Decode each invalid byte to an unpaired surrogate, and substitute when the row is encoded | Chosen. Comparisons, joins and `hex()` see exact bytes. Bucket names already escaped unpaired surrogates, so no stored format changes |

Only the third option was built. Its costs: `length()` counts each invalid byte, where a truncated sequence is one character in the row, and a row ID with an
invalid byte is replaced by a generated one, because a client can store only valid text. The markers are high surrogates of unassigned planes. Low surrogates, which
Python uses for the same purpose, also result from `substring()` of an emoji.

Two field names that would become equal still reject the document. A request's parameter that contains a marker is an error.

`CAST(blob AS text)` still substitutes at once, so two blobs can give one key. Changing that would rename stored buckets.

## Documents that are stored as rejected

| Option | Result |
|---|---|
| Wait for the next write | The row stays missing, possibly for ever |
| Re-snapshot the collection | One document would stop all confirmations for the scan of a whole collection, at the end of an upgrade |
| A snapshot of only those keys | The first plan. `ReferenceKey` requires that a snapshot's ranges cover all keys |
| A background scan of only those keys, which may log their rows | Chosen: `OutdatedRejections`. It takes up to 128 keys after each poll, and checkpoints continue |

The scan waits for feature level 6, because a scan worker of 0.5.0 would reject the documents again. At level 5 the result for a written document depends on which
release evaluates it: it is either delivered or listed as rejected, and both are formats that 0.5.0 reads.

## The resume digest

The first version overlooked that a rejected document counts as a deletion in the digest of a resume position. An independent model tester upgraded a cluster while a tenth of the writes had invalid UTF-8,
and two of three runs re-snapshotted with `RESUME_MISMATCH`. A document in which the rules read invalid UTF-8 now has the digest of a rejected one, at every level, because a paused stream keeps its position through the upgrade.
So a replay verifies only that document's key, as before. `RejectedDocumentDigestTest.sharesPositionWithReleaseThatRejectsInvalidUtf8` fails without the fix.
