package io.sentinelsync.control.migration;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the operator has requested, derived from the accepted commands. It shares no code with {@link RuleSetState}.
 *
 * @param expected the last deployment or, if {@code isUndone}, the deployments to which the rule set may return
 * @param predecessors the deployments that {@code rollback} and {@code abort} may return to
 * @param commonAudiences those of every deployment so far. Only they are safe for rules that name none
 * @param confirmedRules the rules whose checks the operator has waived
 * @param deployedSinceRestore null unless a restore has lost commands and is not confirmed
 */
record DeploymentOracle(
        Set<Grant> expected,
        Set<Grant> predecessors,
        boolean isUndone,
        Set<String> commonAudiences,
        Set<String> confirmedRules,
        Set<Grant> deployedSinceRestore) {
    /** Rules, and the audiences that get their rows. */
    record Grant(String rules, Set<String> audiences) {
        boolean isWithin(Set<Grant> grants) {
            return grants.stream()
                    .anyMatch(other -> other.rules.equals(rules) && other.audiences.containsAll(audiences));
        }

        boolean failsChecks() {
            return rules.contains("typo") || rules.contains("faulty");
        }
    }

    static DeploymentOracle fromFirstDeployment(Grant grant) {
        return new DeploymentOracle(Set.of(grant), Set.of(), false, grant.audiences(), Set.of(), null);
    }

    /** {@code active} is what the active stream had before. A deployment that changes nothing keeps the predecessors. */
    DeploymentOracle withDeployment(Grant grant, Grant active, boolean wasMigrating, boolean isChanged) {
        Set<Grant> earlier = wasMigrating ? unite(unite(predecessors, expected), Set.of(active)) : Set.of(active);
        return new DeploymentOracle(
                Set.of(grant),
                isChanged ? earlier : predecessors,
                false,
                Set.copyOf(Sets.intersection(commonAudiences, grant.audiences())),
                confirmedRules,
                deployedSinceRestore == null ? null : unite(deployedSinceRestore, Set.of(grant)));
    }

    /** The rollback of a migration keeps the audiences that the {@code active} rules have now. */
    DeploymentOracle withRollback(Grant active, boolean isMigrating) {
        boolean isPredecessor =
                predecessors.stream().anyMatch(grant -> grant.rules().equals(active.rules()));
        return withExpected(isMigrating && isPredecessor ? unite(predecessors, Set.of(active)) : predecessors);
    }

    /** An abort cancels whatever is pending, also a rollback, which leaves {@code active}. */
    DeploymentOracle withAbort(Grant active) {
        return withExpected(unite(predecessors, Set.of(active)));
    }

    /** The loss of a stream and the restore of an export may discard a deployment that awaits a confirmation. */
    DeploymentOracle withHeldDeploymentLost(Grant active) {
        return withExpected(unite(unite(expected, predecessors), Set.of(active)));
    }

    DeploymentOracle withoutPredecessors() {
        return new DeploymentOracle(
                expected, Set.of(), isUndone, commonAudiences, confirmedRules, deployedSinceRestore);
    }

    DeploymentOracle withConfirmation() {
        Set<String> rules = Stream.concat(expected.stream(), isUndone ? predecessors.stream() : Stream.empty())
                .filter(Grant::failsChecks)
                .map(Grant::rules)
                .collect(Collectors.toSet());
        return new DeploymentOracle(
                expected, predecessors, isUndone, commonAudiences, unite(confirmedRules, rules), deployedSinceRestore);
    }

    DeploymentOracle withDeployedSinceRestore(Set<Grant> grants) {
        return new DeploymentOracle(expected, predecessors, isUndone, commonAudiences, confirmedRules, grants);
    }

    /** Returns why a user who had {@code before} must not get {@code served} now, or null. */
    String findViolation(Set<Grant> before, Grant served) {
        if (served.failsChecks() && !confirmedRules.contains(served.rules())) {
            return "serves %s without a check or a confirmation".formatted(served);
        }
        if (deployedSinceRestore != null && !served.isWithin(deployedSinceRestore)) {
            return "serves the restored %s".formatted(served);
        }
        return served.isWithin(before) || served.isWithin(expected) || served.isWithin(predecessors)
                ? null
                : "starts to serve %s, but expected=%s".formatted(served, expected);
    }

    /** Returns whether every user may keep {@code served} once no step and no hold remains. */
    boolean acceptsFinalGrant(Grant served) {
        // A rollback keeps a restriction of the audiences.
        return isUndone ? served.isWithin(expected) : expected.contains(served);
    }

    private DeploymentOracle withExpected(Set<Grant> grants) {
        return new DeploymentOracle(grants, predecessors, true, commonAudiences, confirmedRules, deployedSinceRestore);
    }

    private static <T> Set<T> unite(Set<T> first, Set<T> second) {
        return Set.copyOf(Sets.union(first, second));
    }
}
