# A stream's lag

## Problem

The lag was the round trip of the leader's last barrier, and the token's age counted from the start of its term. A paused stream sends no barrier, so it showed 19 ms after 40 s.
Each new leader started both at 0, so `resumableForSeconds` was too high exactly when a stream was in danger.

## Options

The distance from the head is a difference of counters, but operators and the source's retention need a time. The counter has no fixed rate.

| Source of the time | Verdict |
|---|---|
| Log the time of the last barrier that returned | Survives a change of leader, but does not fall during a catch-up, so it would report that a token expires which is being renewed |
| A timestamp in each bump | Exact, but changes the sentinel and the log's format, and costs bytes in every entry |
| Each member samples the head in memory | Lost in a rolling restart, which is when the lag matters |
| **The coordinator samples the source's counter into the metadata** | Chosen. One read and one metadata entry of at most 7 KB every 3 s, and no new format |

It samples the source and not the spools, because readers that lag would otherwise make a token look younger than it is. In `HeadTimelineTest`, 160 samples keep the
error below an eighth over a day.

## A paused leader

A leader that resumed after 5 s saw storage's reports from before the pause, and recorded `STORAGE_LAGGING` with a lag of 5,052 ms. Its other timeouts are as stale then. So for 2 s after a
gap in its own timer it records no stall event. `StreamLagIT` failed in both ways before the change. My first version did not extend the 2 s for a second
pause within them, and the test failed once for that reason. It failed again when a new leader was elected right after the pause, so each term now starts with those 2 s.
