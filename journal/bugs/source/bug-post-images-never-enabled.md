# Post-images were never enabled on a collection under steady updates

- **Found by** an independent model tester.
- **Symptom.** With 1,600 updates a second on a collection without post-images, the stream ran no `collMod` and confirmed nothing until the updates stopped.
- **Cause.** Only a poll runs `collMod`. Each update without a post-image discarded the poll and made the next one wait for a new barrier.
- **Fix.** During a snapshot, a discontinuity that loses no progress leaves polls and reads alone. It still resets the completion barrier, and only a poll after
  a later barrier can complete the snapshot: an earlier listing can lack the collection that the event names.
- **Test.** `CollectionPollTest.pollsWhileUpdatesWithoutPostImagesAreMoreFrequentThanBarriers`, which failed before the fix.
- **Cost.** A snapshot can end up to one `collection_poll_interval` later after such an event.
