# A lookup of an empty collection held correct rules

- **Found by** an independent model tester.
- **Symptom.** Rules that changed one lookup and added another, of an empty collection and for another table, were held because the first "would fall from 3 to 0".
- **Cause.** To find a misspelled collection, `RowLosses` took every new empty lookup for a possible replacement of every removed one.
- **Fix.** An empty lookup of another collection is a possible replacement only if it selects one of the removed lookup's client tables, or such a table is gone.
- **Test.** `RowLossesTest.pairsEmptyLookupOfAnotherCollectionByClientTable` failed without the fix.
- **Cost.** None. For the same table the rules cannot be told from a misspelling, and are still held.
