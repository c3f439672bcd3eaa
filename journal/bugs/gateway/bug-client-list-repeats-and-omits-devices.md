# The client list repeated and omitted devices

- **Found by** an independent model tester, and the lost gateway by a review by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A current tablet was listed as stale under its previous user, and later twice | An entry's key has the user, and an SDK keeps its client ID | The list omits an offline entry if another user has a later contact with that ID. `client inspect` keeps it | `ClientListTest.doesNotListCurrentDeviceUnderItsPreviousUser`, `listsOfflineDeviceOnceUnderItsLastUser` |
| One user's reconnects removed 7 of 20 other tablets | All closed connections shared one limit | Closed connections are merged by device, and a user's further devices can fill only half of the limit | `ClientObservationTest.reportsClosedConnectionAfterManyReconnectsOfAnotherUser` |
| A removed or emptied gateway took its offline clients with it | Each entry had one copy | Each gateway checks 2,000 entries every 10 s, and sends those that no peer has to one peer | `ClientListTest.listsOfflineClientOfRemovedGateway`, `keepsTwoCopiesOfOfflineClientAndCountsOne` |
| A listed user ID of over 256 characters could not be inspected | It was truncated | The truncated ID ends with the user's key | `findsClientByItsListedUserId` |
| `appMetadata` could end in half of a surrogate pair | `Ascii.truncate` | `Texts.truncateText`, for all text of clients | `truncatesAppMetadataBetweenCodePoints` |

Clients choose their IDs, and an omission is worse than a repetition. So an ID does not count as one device if it is empty, has two connected users, or has over 100 users. No invariant separates
a few copies of one database from a shared tablet, so a fleet with one ID for up to 100 users, of which at most one is connected, shows only the last.

**Cost.** Offline entries take twice the disk, and a gateway's check doubles the lookups of its pruner. Each gateway fills a temporary index by device at its start, and a page has one more call. Neither was measured.
The copies and the index's call need feature level 7. A client that was connected when its gateway was lost, and never returns, is still missing.

**Open.** A client whose token is refused creates no entry. The refusal precedes the request's body, which has the client ID, and a WebSocket client never sends that body.
