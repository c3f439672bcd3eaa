# `doctor` missed an unavailable config server and a read preference that a source shard could not satisfy

- **Found by** two independent model testers.

| Symptom | Cause | Fix | Test in `ShardedSourceIT` |
|---|---|---|---|
| Without a config server, `doctor` blamed hosts and TLS, and on 8.0 `status` did not name it | The listing of collections preceded the probe. On 8.0 the no-op fails too, which hid the failure of the list | The probe runs first, and a rejected no-op awaits the list | `namesUnavailableConfigServer` |
| `doctor` passed a tag that one source shard lacked, although no spool could read | It only sent `ping` to a mongos | It opens a change stream with the readers' preference | `namesReadPreferenceThatShardCannotSatisfy` |

- **Cost.** One more cursor for each run of `doctor`.
