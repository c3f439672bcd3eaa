# JVM options

## Problem

Between 60 and 100 s after the load began, the compiler threads of five nodes used 1.2 of 4.4 cores, and G1 paused for up to
256 ms. A new leader compiles in the same way.

## Method

The small peak workload of [fixed-costs.md](fixed-costs.md), on virtual machines of 8 cores that were 75 to 90% busy. One run per
row. Letters name machines, and only rows with the same letter compare; repeats differ by about 5%. Pauses are safepoints of all
five nodes in 37 s. They are long here because collector threads wait for a core, and a first touch of a page is slow.
The options of the source and the generator also changed between the early and the later rows.

## Options

| Machine | JDK | Options | Cores | Compiler | Pauses: total / longest, ms | Resident, GB |
|---|---|---|---|---|---|---|
| A | 17 | The JDK's defaults | 4.37 | 1.20 | 1,405 / 256 | 8.5 |
| A | 17 | ZGC | 3.99 | 0.65 | 614 / 141 | 22.6 (pages count up to three times) |
| A | 17 | **Inlining limits, 10 ms pause goal, huge pages (kept)** | 3.61 | 0.24 | 2,462 / 116 | 8.0 |
| A | 17 | The same, with source and generator on C1 | 3.27 | 0.22 | 1,649 / 64 | 7.5 |
| B | 25 | The JDK's defaults | 4.13 | 0.91 | 1,499 / 183 | 8.2 |
| B | 25 | ZGC | 4.06 | 0.68 | 51 / 34 | 16.3 |
| B | 17 | Shenandoah, limits about halved again | 3.82 | 0.20 | 276 / 24 | 16.0 |
| B | 17 | Kept options | 3.49 | 0.24 | 1,601 / 59 | 7.7 |
| B | 17 | Kept options without huge pages | 3.67 | 0.23 | 1,367 / 56 | 7.0 |
| C | 17 | C1 only | 4.25 | under 0.05 | 1,603 / 277 | 8.0 |
| C | 17 | Kept options, with an allocation profiler | 3.62 | 0.28 | 1,389 / 64 | 8.4 |
| D | 17 | Kept options, later code | 3.22 | 0.30 | 1,658 / 83 | 7.4 |
| D | 17 | Plus `-Xmn64m -XX:MaxTenuringThreshold=1` | 3.37 | 0.35 | 2,324 / 67 | 7.1 |
| D | 17 | Plus `-Xms1g -XX:+AlwaysPreTouch` | 3.10 | 0.26 | 593 / 21 | 10.7 |
| E | 17 | Kept options, final code | 2.97 | 0.38 | 1,873 / 100 | 6.8 |
| E | 17 | Plus `-XX:CompileThresholdScaling=0.2` | 2.73 | 0.27 | 1,724 / 84 | 7.4 |
| E | 25 | Kept options | 2.89 | 0.32 | 1,965 / 148 | 6.8 |
| E | 25 | Plus ZGC | 3.30 | 0.35 | 14 / 6 | 16.6 |

## Decisions

- **Inlining limits** remove four fifths of the compiler's work, and the other threads used no more CPU. The gain is in the first
  minutes: with the defaults and 180 s of warm-up, the compiler had fallen to 0.28 cores. Their effect on snapshot throughput was
  not measured by itself.
- **C1 only** was expected to win a short run. Its slower code cost most of what the compiler saved.
- **G1 stays.** The concurrent collectors pause less but fill the whole heap. The pause goal shortens the longest pause and not
  the total. On JDK 25, confirmation p99 was 109 ms with ZGC against 134 on machine B, and 182 against 77 on E.
- **Lower compile thresholds** saved 4 and 8% in two pairs, by moving compilation into the warm-up. Not kept, because their cost
  right after a failover was not measured.
- **Huge pages** saved 5% of CPU, about the noise, for 10% more memory.
- **Pre-touching** gains most on pauses, half of whose CPU time was in the kernel. It is not a default, because the file also
  serves short commands and local clusters, and it delays a restart. `docs/reference/configuration.md` recommends it for dedicated machines.
- **`AlwaysActAsServerClassMachine`.** With one core the JVM chose the serial collector. In `overload.yaml` it paused for up to
  1,975 ms and 3,868 connections were opened again; with G1, 673 ms and none.
