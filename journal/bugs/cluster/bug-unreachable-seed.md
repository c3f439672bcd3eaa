# The outage of the URI's only seed stopped later scans and cursors

- **Found by** an independent model tester.
- **Symptom.** `source.uri` named one secondary, which stopped. Confirmations continued, but the next re-snapshot stalled with "No server of the source is available". So did cursors after slow replies.
- **Cause.** `SourceClients` creates the driver client of each timeout level on first use, and gave it only the URI's seeds.
- **Fix.** A new read client gets the members that the write client knows, if that one reaches the primary of a replica set.
- **Test.** `UnreachableSeedIT`.
- **Cost.** None. A node still needs a reachable seed to start or to replace its write client, and `mongodb+srv` still uses DNS for each client.
