# A bucket's name stands for its content

## The problem

A change in place kept as many bucket names as it could, to save downloads. But whoever is granted a bucket can read its history. An independent model tester
changed `SELECT _id AS id, name, salary FROM employees` for the role `hr` into a query without salaries and confidential rows for everyone. A technician, whom neither version
granted a salary, downloaded 27,758 of 36,000 and all 20 confidential IDs. With 200 documents, a client that reported the position 1 got all 200 salaries.

[Two earlier fixes](../bugs/rules/bug-superseded-rows-reach-added-audience.md) had treated symptoms: a longer search for superseded rows, and a migration for each further audience.

## Options

| Option | Result |
|---|---|
| Keep a name only if the same resolvers grant it | Rejected by reading. It stops the wider grant, but a new client of the same grant still gets removed rows and columns |
| Keep a name only for identical queries | Rejected by reading. Adding a table or a column, the most common changes, would resend the shared bucket or migrate |
| Derive names from a hash of the queries | Rejected by reading. It renames every stored bucket at the upgrade, and has the cost of the previous option |
| Keep names, and raise the resume floor at each change | Rejected by reading. The floor belongs to the stream, so every offline client would download its changed buckets, and storage nodes of 0.5.0 would still send the history |
| **Keep a name only if the bucket provably loses and hides nothing** | Built as `RowPreservation`. Every other prefix ends with the revision's number |

Each revision already stored its renaming, so stored revisions keep their names, and nodes of 0.5.0 apply the new ones without a new format.

"Each earlier query and column is still there" is not enough. `SELECT *, NULL AS salary` only adds a column, an added `id` replaces a generated ID, and a later query of the same table replaces
an earlier one's row. `BucketNamePropertyTest` edits random rules five times and compares the evaluated rows with those of every earlier revision. It failed for each of seven planted
omissions: those three, a wrong order test, a changed wildcard, a changed value encoding, and a suffix without the revision.

A document that an added query rejects loses its rows in a kept bucket too. That was left: the rules still select those rows, and a corrected write brings them back.

## Streams that earlier releases changed

The metadata no longer has their earlier rules, so nobody can tell which of their buckets lost something.

| Option | Result |
|---|---|
| Migrate them, or rename all their buckets | Rejected by reading. It scans the whole source, every client downloads everything, and the history stays readable meanwhile |
| Sweep each bucket, and refuse reads until then | Rejected by reading. It needs progress that survives crashes and copies, and stops downloads after the upgrade |
| **Raise the resume floor once, and let every page omit what the floor hides** | Built. The floor is one metadata record, and the existing compaction sweeps up to it |

A page needs no stored state for this, so restarts and later copies are covered. Until the floor is committed, a replica hides everything before the read's own checkpoint.
`RulesHistory.checked` tells this release's revisions from the others. It is no field of a revision, because a node of 0.5.0 drops unknown fields of a list element that it changes.

An unbounded search for superseding operations had been rejected earlier, without a measurement. Here it ends with the bucket's next sweep, about a minute after the floor rises. The time for a first page, as the median of
seven reads in one run on a loaded machine:

| Unswept operations | Without a floor | With the floor | After the sweep |
|---|---|---|---|
| 30,000 | 10.5 ms | 7.8 ms | 3.3 ms |
| 300,000 | 7.8 ms | 40 ms | 1.5 ms |
| 3,000,000 | 5.1 ms | 247 ms | 0.7 ms |

Storage nodes of 0.5.0 still send the history. So below feature level 6 such a stream keeps no data bucket's name and accepts no further tokens, and a gateway discards its cached pages when the level rises.

## What failed

The first version treated a bucket as swept up to the floor, and so did not load the REMOVEs that an interrupted sweep had moved to the history. The page then kept the PUTs that those REMOVEs superseded.
`BucketStoreModelTest` found it with two of its five seeds, once it checked each page against the floor.

## Cost

Narrowing a small table now resends every table in its buckets, and migrates if those are large. `InPlaceRulesIT` sent 10 operations for removing 10 of 110 rows, and now sends 100, with that table in a sync stream of its own.
After the upgrade, an offline client of a stream that was changed in place downloads its changed buckets once. In return, adding an audience needs no migration.
