# The dashboard was wrong in details

Found by an independent model tester, in Chromium.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A device whose token had the wrong audience kept its old cause and last contact | Only a session was observed | An HTTP stream request with an authentic but refused token updates its device's offline entry. It creates none, because such a token passes no rate limit | `ClientObservationTest.reportsClientThatIsRefusedForItsAudience`, `ClientListTest.showsRefusalOnlyForKnownOfflineDevice` |
| Checkpoint IDs above 2^53 were rounded | `JSON.parse` | The page reads them as text | `DashboardIT.showsLargeCheckpointIdAndTextOfUserUnchanged` |
| A completed change in place showed no rollback | The next step belonged to `migration`, which is then null | `streams[].nextStep`, also in `status` | `DashboardIT.showsRollbackOfCompletedChangeInPlace` |
| A shard's ID appeared as `streamId` | The message printed the shard's own ID | It names the shard's index and its stream | `StatusReporterTest.namesStreamAndIndexOfShardWithoutLeader` |
| A user with spaces around the ID was not found | The page trimmed it | It no longer does | The first test of `DashboardIT` above |
| U+202E reversed the following entries, and a cut emoji became "?" | Values shared one text, and were cut between surrogates | The page escapes such controls and isolates each value. `Texts.truncateText` cuts between code points | `ClientObservationTest.truncatesAppMetadataBetweenCodePoints`, and that same test |

**Not changed.** A stream's lag stayed at 24 ms for 90 s. Below the interval of the head timeline, the lag is the round trip of the stream's last barrier, and a busy stream needs no further one. A real lag does show.
A current figure would cost a periodic barrier for each shard.

**Limit.** A WebSocket is refused at its token, before it names its device. Its refusal shows only when the user is inspected.

**Cost.** Up to 1 MiB of refusals on each gateway, and the parsing of a refused body of at most 48 KiB.
