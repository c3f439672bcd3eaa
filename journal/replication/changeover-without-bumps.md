# A changeover between two distant bumps

## Problem

After a restart of all nodes at the peak, nobody was served for 195 s. The outage had left more than a million events without a sentinel event. For the first 50 s the readers fetched them at about 47 MB/s each, on 0.8 cores or less.
At about the time when the first reader had passed them, the ingest threads rose to 2 to 3 cores on each reader's node, and the fetches fell to 20 to 40 MB/s, or about the write rate. Most streams passed their first new bump 30 to 100 s later.

Our first guess was that the readers fetched events repeatedly. They did not: the routers' traffic matches the backlog, and no cursor was reopened. The status showed 0 bytes a second only because that rate omits old events.

A stream that follows a lagging reader has no backlog of its own, so it changed over as soon as the other reader had a later bump. Document events have no address, so the new spool must repeat everything since the stream's last
sentinel event, from its disk and once for each stream. The logs do not record changeovers, so that this caused the rise is inferred from its time. The simulation shows the repetition itself.

## Options

| Option | Verdict |
|---|---|
| The new spool skips the events, and returns only their digest | Not built. It saves the transfer, but the spool still decompresses and filters them for each stream |
| Blocks carry a running digest, so that any event has an address | Not built. It changes the segments' format, and two cursors can differ in possible deletes and in their collections |
| Never change over between distant bumps | Rejected. A reader that is minutes behind would hold its streams |
| **Wait for as long as the repetition would take, and then change over** | **Chosen.** If the estimate is right, it loses at most twice the time of the better choice |

The estimate is 10 µs for each event that the spool has scanned, whichever stream it belongs to. The run above suggests 4 µs of CPU time, and 30 µs or more of delay when all streams repeat at once.
Up to 10,000 events, a changeover does not wait. The peak has about 500 between two bumps.

## Result

In `SharedReadTest`, 30,000 events precede a bump that one reader receives 150 ms after the other. The spools sent the stream 60,003 events before the change, for each of three seeds, and send fewer than 30,100 now.

The cost is a later changeover from a paused reader when bumps are rare and writes are many: 300 ms after 30,000 events, and at most the 3 s after which a read times out. A closed connection is left at once, as before.

## What is still repeated

A new leader, and a stream whose read has failed, still start at the last sentinel event. A position in the stream's log that names a segment and an offset would avoid that for the leader. It needs a new log format, and was not built.
