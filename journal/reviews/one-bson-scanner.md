# One BSON scanner

The rules had `BsonCursor` and the source had `BsonScanner`. Both walked BSON in place, and both ran for every change, so the class that
replaces them must not cost more than either. It keeps the stricter checks of `BsonCursor`, and its caller supplies the exception.

## Method

One JVM loaded release 0.3.0 and each candidate in separate class loaders, and alternated between them every 5,000 operations. The figures are
the median thread CPU time of 300 rounds, relative to 0.3.0. Separate JVMs varied by a factor of two on the loaded machine, which hid every difference.

- **Event** reads the five fields of a change event that `ChangeEventParser` needs. It took 145 to 220 ns and allocated 80 bytes in every version.
- **View** reads three of 23 fields through `DocumentView`, one of them nested. It took 420 to 670 ns and allocated 419 bytes in 0.3.0.

| Candidate | Event | View, names of 2 or 3 bytes | View, names of 4 to 11 bytes |
|---|---|---|---|
| `BsonCursor`'s code unchanged | +11 to +38% | +2 to +33%, and 40 more bytes | Not measured |
| Static helpers for the value's length | +17 to +25% | +9 to +12% | Not measured |
| The same, with a table of fixed lengths and the type kept as an `int` | +14 to +18% | -6 to 0% | 0 to +3% |
| The same, finding a name's end eight bytes at a time | -8 to +1% | +5 to +29% | +1 to +2% |
| **The same, finding it with a bounded loop** | -2 to +1% | 0 to +10% | -4 to -2% |

The first candidate allocated more because the JIT did not inline the instance methods that measure rare types, so the scanner escaped.
The bounded loop was chosen because it matches both old walkers on names of the usual length, and is the simplest.
