# An answer lacks a collection that was renamed into the rules and soon dropped

**Symptom.** On DocumentDB, the application renames `staging` to `inbox`, and a client requests a checkpoint. After the bump, the application copies the document to `orders` and drops `inbox`. The answer's checkpoint has the
document in neither collection. An independent model tester found it on real processes: 12 of 12 trials with a delivery of 100 ms, 6 of 6 with a paused stream, and 0 of 8 without a delay. Release 0.5.0 has it too.

**Cause.** A listing after a bump cannot vouch for that bump's checkpoint, because the stream never sees a collection that appears and disappears between two listings. A scan cannot either: a `$out` can empty the collection before it.

**Fix.** It applies while the rules have a wildcard, name an absent collection, or a collection awaits its scan.

1. The bump waits for its round's listing. The listing beside the bump had added a further way, 8 of 12 trials with a listing that was delayed by 30 ms.
2. A request that needs a further round or a catalog check is not answered with its first bump. Once it is verified, the stream sends its stamp again, and that bump answers it without another check (`IncompleteCheckpoints`).
   The usual path is unchanged, and these slower paths take one more bump and delivery.

| Rejected | Why |
|---|---|
| Answer with the ID of the check's barrier | The answer must be a bump with the request's nonce (I1), and the shards of a stream have different barriers (S3) |
| Leave the repetition to the gateway, as for an event before a scan | It resends after 500 ms at the earliest. That case now uses the stream's repetition too |
| Forget a nonce once it is answered | Two streams of a rule set would take each other's repetitions for new requests, and repeat them without end |

**Tests.** On real processes with a delivery of 100 ms, 9 of 12 answers were early without the repetition, and 0 of 12 with it. All 15 cases of `ShortLivedCollectionTest` gave an early answer before the fix. An earlier scenario had hidden the fault, because the stream logged a later checkpoint in the answer's entry. A write directly before the bump
makes it log that bump's checkpoint first. A third of the seeds of `RandomSimulationTest` with one shard and no clients, and two thirds of `RandomRoundTest`, now have rules without a wildcard, so that a listing runs beside its bump.

## Above a fence

That fix left one case, which was only argued. A stream that is fenced again while its check runs publishes the last checkpoint below the new fence, which can precede that check's listing. A gateway that has missed
the cutover completes an answer with it.

`FencedShortLivedCollectionTest` showed the early answer in 12 of its 20 cases. **The argument had been too narrow:** with two stream shards, 3 of 4 cases failed without a second fence, because a shard recorded every candidate that had waited for the check.

**Invariant.** If the rules can select a collection that the stream has not scanned, a checkpoint above a fence follows a listing that follows the lift (`CheckpointGate`).

| Which listing | Result |
|---|---|
| Only that of the check | No early answer. A stream that lags by 1 s and is fenced again 500 ms after each lift answered no request in time, in each of 10 seeds |
| A poll before the lift's barrier | Not built: nothing shows that the polled server had the writes before the lift |
| **Also that of a round which the stream requests when it learns of the lift** | No early answer, and each request was answered. The round's bump follows its listing without waiting for the stream's cursor |

**Cost.** One round for each lift. A stream that is fenced again after each lift publishes nothing while those rounds fail: at feature level 5, at the end of a snapshot, or while a collection awaits its scan.
That follows from the code and was not measured. With several shards, the round's bump is no candidate, so another request or barrier must follow it below the next fence.
