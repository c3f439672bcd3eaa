# A node could stop, or lead again, without handing over

**Found by** `ClusterNodeTest.handsOverCoordinatorRoleBeforeStop`, which failed now and then on a busy machine. For a real node, the stop then cost an election.

**Cause.** The hand-over was one attempt whose failure was ignored. It did nothing for a leader that was not ready yet, during another transfer, or if no follower
had replied in the last 250 ms. The node also still campaigned, so it could win the election that followed.

**Fix.** The hand-over repeats while the member leads or campaigns, for up to 5 s. It ends at once if every other voter is disconnected or declines to lead. A node
that prepares to stop campaigns only after 2 s without a leader. A leader resets that count, which used to keep its value from before the election.
Never campaigning was tried first. It leaves a group without a leader while the node with the only complete log drains its clients.

**Tests.** `HandOverTest.repeatsFailedTransfer`, `campaignsAfterHandOverOnlyWhenElectionIsOverdue` and `winnerOfOverdueElectionResetsElectionTimer` failed without the fix.

**Cost.** A stop takes up to 5 s longer if the followers are connected but behind or silent.
