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

**What remains.** A migration's candidate that is fenced again while its check runs publishes the last checkpoint below the new fence, which can precede that check's listing. A wrong answer then also needs a gateway that has missed
the cutover. Requiring a later checkpoint would keep a stream with slow checks from ever publishing.
