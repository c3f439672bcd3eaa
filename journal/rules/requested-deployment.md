# One requested deployment

## Problem

Independent model testers found four leaks that took only ordinary commands, and a review by a model found two more. The operator's intent was spread over six records: the stream's text,
its staging, held rules, the rollback text, the queued deployment and the change of the token policy. Each command read another subset, and each earlier fix had added a check to one path.

## Decision

`RequestedDeployment` derives the last deployed pair of rules and policy from those records. `RuleSetState.writeTo` refuses a state that makes rules available to further tokens, unless the
command has identified that pair. `DeploymentMethods.selectPolicy` runs once for every plan and deployment, before a method is chosen. The options were compared by reasoning and by the test below.

| Question | Chosen | Rejected |
|---|---|---|
| Where the intent is stored | It is derived | A seventh record, which nodes of earlier releases would not update |
| What a write checks | That it adds no pair, except the identified one | That only the requested pair starts to serve. A migration with a queued successor, and a rollback, move users to pairs that are not the last requested, so that check would block the coordinator |
| When the policy must be explicit | If the omitted value admits a token that any earlier policy refused | Always, or once there were two policies: both break scripts that only ever narrow it. The lookup by the rules' fingerprint, which edited rules bypass |
| Rules that cannot be compared after a loss | They are held, and the operator confirms or aborts | Rebuilding the served rules and queueing the new ones. That needs no operator, but takes two snapshots and two downloads by every client |

The write's check does not cover everything: it cannot tell what an omitted value was meant to be, or whether a rollback is still due. `selectPolicy` and `RulesHistory` decide those.

## The exhaustive test

`DeploymentModelTest` applies 22 operations from two initial states, in every order, and lets the coordinator finish after each prefix. `DeploymentOracle` tracks the accepted commands.

With the previous logic, it reports 753 violating sequences of at most four operations. The first versions of the oracle had errors too:
it did not know that `confirm-restore` serves whatever was restored, that `rollback` keeps the audience, or that a user who returns to a stream gets its unpublished change in the same order as the others.
It found one bug that nobody had reported: [an `abort` that undid only the audience](../bugs/rules/bug-abort-of-lost-candidate-undoes-only-audience.md).

Depth 6 reaches about 245,000 states and takes 15 minutes of CPU time, 70% of it in the rules compiler. The default is therefore 5.
The model has no required claim, no `set` or `pause`, and one rule set.
