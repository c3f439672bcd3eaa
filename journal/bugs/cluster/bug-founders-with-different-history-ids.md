# A founder could end with another history ID than its followers

**Found by** the model that fixed the hand-over of a leader with a hung disk. On an overloaded machine, two members of a new metadata group ignored each
other's probes after a restart, and the group never resumed. The cause below was inferred from that log and then forced in a test.

**Cause.** Each founder starts with a random history ID and adopts that of any current leader until it has committed an entry. A founder could win the next
election while it was writing a deposed leader's ID. Its appenders had read the previous ID, which the followers then adopted, while it kept the new
one. From then on it refused every other leader.

**Fix.** The ID is adopted under Ratis's server lock, after another check of the term, so a member becomes a leader before that check or after the write.

**Test.** `ElectionTest.founderThatIsElectedWhileItAdoptsHistoryIdSharesItWithFollowers`.

**Cost.** None. A member that already has another ID recovers when it is restarted with an empty disk.
