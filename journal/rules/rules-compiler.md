# Rules compiler

## Parsing

JSqlParser accepts the union of many dialects. A probe of about 60 fragments showed that its tree cannot be used as is: `a ->> 0 || 'x'`
takes the whole right side as the key, `CAST(a > 1 AS t)` and `SELECT WHERE a` fail, `"a.b"` is split, and `current` is a time keyword.

The options were to check every clause getter and repair the tree, or to rewrite the lexer's tokens first. `SqlNormalizer` does the
latter: the parser sees only our keywords, so a clause that a later JSqlParser adds cannot be silently ignored. One wrong guess: with one
token per line, a lone `/` is a statement separator. A chain of 20,000 operators overflowed the stack, hence the limit of 500.

An unquoted `ownerId` is rejected. Matching it as written would change the rows of a file that relies on lowercasing.

## Planning

Each alternative of a query is a join whose variables are the equivalence classes of its equalities. Values are canonical JSON text, so the
gateway compares strings and never evaluates an expression on a lookup row. A lookup is keyed by every variable already assigned. That
keeps lookup buckets small, at the cost of one lookup bucket per result when two subqueries are intersected.

## Verification

- Differential test, seeds 100,000 to 200,799: 55,066 cases with equal rows, 45,707 with no rows on either side, 27 that the oracle
  refused, no difference. The generator avoids the documented differences, and a document that fails in the oracle is left out on both sides.
- It found these defects of ours: constant conditions of data queries were dropped; `/` did not parse; `IN` lists were not lazy; `>> 0`
  wrapped; `OR` over bucket parameters was not split; an unpaired surrogate became `?`.
- It missed one, found by reading: `SELECT *` gave the empty ID, because the generator always wrote `_id AS id`. It now varies that.
- It found four deviations from SQL or from the protocol in the oracle, now in the docs (NULL keys, integers in intersections, two-column
  joins, `include_defaults`), and empty wildcard streams in edition 2. `JoinSemanticsTest` checks joins against nested loops instead.
- 572 public files and snippets (from applications, and from PowerSync's docs and tests) were compiled by both. Both accept 449 and both reject 76.
  We alone accepted 5 and rejected 42. Two of those 42 were gaps, since closed (`WHERE bucket.flag`, alias column lists); the rest are documented.
- Fuzzing once with `-Dfuzz.caseCount=40000` (40,000 mutated files, 400,000 mutated documents) raised only the documented exceptions.
- Scan filters are checked against MongoDB in `RulesSourceIT`, and were checked once against the simulator.

## Speed

One thread's CPU time over 500,000 calls, on 8,192 documents of about 800 bytes and 25 fields, with `region` fourth. The machine had a load of
35 to 75 on 32 cores, so these are rough. The loop was a throwaway program around `SyncRules`, and is not in the repository.

| Case | Calls/s |
| --- | --- |
| Filtered out by a region range | 3.3 to 4.0 million |
| Four columns | 680,000 to 1.1 million |
| `base64` of 750 bytes | 415,000 to 497,000 |
| `SELECT *`, with two dates and two nested values | 257,000 to 388,000 (the driver's `toJson`: 41,000) |
| `resolveBuckets`, three buckets and one lookup | 478,000 to 543,000; 400 to 490 bytes retained |

`SELECT *` misses the 480,000 of a transcoder that writes dates as numbers. Each change, by medians of nine timings in three alternating runs:

- Copying plain strings word by word: 256,000 to 283,000, which is within the noise.
- Formatting dates into bytes instead of a `StringBuilder`: 230,000 to 295,000.
- The profiler blamed `narrowReal` for a third of the time. That was wrong: removing all doubles from the documents changed nothing.

Not tried: writing `base64`, dates and ObjectIds straight into the output; extracting `doc ->> 'key'` from BSON without JSON text;
a hash set for long `IN` lists; `long` arithmetic before `BigInteger`.
