# The migration controller

## Problem

A migration lasts minutes to hours, so it outlives coordinators, and operators change it while it runs. A mistake can send a
tablet to a stream with a lower checkpoint (I7).

## Decision

The operator's intent (target share, pause, whether to retire) is one metadata record. A pure planner derives one step from
it and from the streams' health, and the coordinator commits that step only if the rule set is still as it read it. The only
state outside metadata is pacing, so a new coordinator at worst repeats a wait.

Dropping a stream is the one dangerous step. The stream is sealed first, and its final checkpoint becomes the rule set's
floor in the same update that deletes it. A candidate that never had users needs no seal, so one without a quorum can still
be aborted. A stream whose log is lost cannot be sealed; the sentinel's present value bounds it instead.

## Wrong first guesses

- The first planner promoted the candidate whenever the active stream was lost. That would have deployed rules that an
  operator had just rolled back. It now aborts such a migration and rebuilds the active rules.
- Refusing a deployment during a migration would make two consecutive `rules deploy` commands fail during the rollback period.
  The second is queued instead, and ends that period.

The default of 500 tablets a second is an estimate, not a measurement.
