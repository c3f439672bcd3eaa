# A deployment during a drain founded a log with two members

**Found by** an independent model tester. `status` was healthy, but stopping the next node stopped the stream although two nodes still ran.

**Cause.** The planner never placed a member on a draining node, even if the group then stayed below its size.

**Fix.** A draining node fills a group that no other node can fill. It still leads nothing, and replaces no failed or removed member.
A group now stays too small only while a node is unreachable, which `status` reports.

**Test.** `PlacementPlannerTest.foundsStreamOnDrainingNodeOnlyIfGroupWouldBeTooSmall`.

**Cost.** The draining node stores and applies the new stream's log.
