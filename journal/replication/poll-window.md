# What the `spool` stage consists of at the peak

## Problem

The stage from the first reader's receipt of a bump to a leader's took 11 / 85 ms (p50 / p99) in one run at the peak, and 6 / 56 ms in another. One hop takes 1.5 ms.

## What it is not

No step waits for the disk or for a timer: a bump with a request is served from memory at once. In a profile of the second run, filtering, encoding and LZ4 took about a quarter of a core on each reader, or about 0.5 ms for each message.

## A model

A throwaway program ran the real spool and one stream's cursor in virtual time, with 30,000 events of 1 KB a second. Its link carried 55 MB/s after a compression to two thirds, and its delay was lognormal with sigma 0.5.
It has no CPU time, no second reader and no round reports. Each cell has p50 / p99 in ms for three seeds, and a stream that receives 60% of the documents.

| Median delay each way | Between the reader's batches | Two polls | Four polls |
|---|---|---|---|
| 1.5 ms | 11 ms, as before [the pipelined cursor](../source/pipelined-cursor.md) | 3.2 / 8.9; 3.2 / 7.7; 3.1 / 7.0 | 3.1 / 7.1; 3.2 / 7.5; 3.1 / 8.6 |
| 1.5 ms | 5 ms | 2.2 / 5.7; 2.2 / 5.4; 2.3 / 5.7 | 2.4 / 5.6; 2.3 / 5.8; 2.3 / 5.3 |
| 3 ms | 11 ms | 4.8 / 13.3; 5.2 / 12.6; 4.7 / 12.1 | 4.7 / 12.6; 4.8 / 12.2; 4.5 / 10.6 |
| 3 ms | 5 ms | 4.6 / 15.4; 4.6 / 13.8; 4.7 / 14.0 | **3.8 / 11.8; 4.0 / 9.7; 3.9 / 10.6** |
| 3 ms | 3 ms | 5.9 / 15.5; 6.0 / 15.5; 5.9 / 16.6 | **3.9 / 10.6; 3.8 / 11.5; 3.8 / 11.8** |

Smaller batches shorten the transfer. But once they follow each other faster than a poll returns, the spool has a bump and no poll to carry it. A node now keeps one poll in flight for each read of a stream's window, from feature level 7 on.
That gains nothing while the round trip is shorter than the batches' interval. Where it gains, it sends 12 to 38% more messages.

## What remains

The model explains less than half of the measured median, and a quarter of the p99 or less. The stage also contains these, which no run has separated:

- The wait for a round's report, of up to 50 ms. The p99 of 56 ms is suspiciously close to that.
- The time by which the stream's reader is behind the other one. Smaller batches should shorten that too.
- Waits for a core on the readers' machines, which were 60 to 65% busy.
