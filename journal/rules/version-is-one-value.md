# A version is its rules, audience and claim

## The problem

Rules are safe only for the tokens that they were written for, but the file had only the rules. An omitted `--audience` was inferred from held, queued and rolled-back versions, by
different branches of `DeploymentMethods.selectPolicy`. Several bugs came from that inference, among them [an audience inherited from a replaced version](../bugs/rules/bug-deployment-inherits-replaced-audience.md)
and [previous rules that kept an added audience](../bugs/rules/bug-previous-rules-keep-added-audience.md).

## Options

None was measured; they differ in what users must write.

| Option | Result |
|---|---|
| Require both values in every file, and inherit nothing | Rejected. Unchanged PowerSync files and `--audience` would stop working. A default of no claim would open a rule set that had one |
| Let the file state them, and inherit the current value otherwise | Rejected. Deploying an earlier file without the keys would open its rules to an audience that was added since |
| **Let the file state them, and inherit only a value on which all versions agree** | Built. `selectPolicy` has one rule, and no longer asks which version a deployment replaces |

`required_claim` needs the word `none` to remove a claim, because an unset variable of a template leaves an empty value.

## What stays

`TokenPolicyHistory` stays, for files without the keys. `rollback` of a migration still keeps the rule set's current values. Restoring them would need gateways to enforce only each version's own values, which changes
the stored routing record that nodes of 0.5.0 read, and would undo a restriction that was meant for all versions.

A deployment that changes only the two keys keeps the stream and its stored text. `confirm` and `rollback` deploy stored texts, so they ignore the keys.

## Cost

During a migration that changes the audience or the claim, a further deployment must name its values. It formerly inherited those of the new version, or restored those of the old rules.

## Deleting the history was tried

Without `TokenPolicyHistory`, six cases of `DeploymentSequenceTest` failed. In each, a deployment of an earlier file without the two keys opened its rules to an audience that they had never had.
Once a version is deleted, only the history knows its values. So it can go only when every file must state them.
