# An answer lacks a collection that was renamed into the rules and soon dropped

**Symptom.** On DocumentDB, the application renames `staging` to `inbox`, and a client requests a checkpoint. After the bump, the application copies the document to `orders` and drops `inbox`. The answer's checkpoint has the
document in neither collection. An independent model tester found it on real processes: 12 of 12 trials with a delivery of 100 ms, 6 of 6 with a paused stream, and 0 of 8 without a delay. Release 0.5.0 has it too.

**Cause.** A listing after a bump cannot vouch for that bump's checkpoint, because the stream never sees a collection that appears and disappears between two listings.

**Fixed in part.** The listing beside the bump had added a further way, 8 of 12 trials with a listing that was delayed by 30 ms. The bump now waits for the listing whenever the rules can select a collection that does not exist.
The simulation's rules have a wildcard, so only `RoundRunnerTest` and the cluster tests still run a listing beside a bump.

**Open.** A further round or a catalog check still answers with the first bump's ID. Under such rules, the answer should have the ID of the bump that follows that listing.
There is no test yet: in a first simulated scenario, the stream logged a later checkpoint in the same entry, which hid the fault.
