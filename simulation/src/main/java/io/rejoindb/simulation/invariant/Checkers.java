package io.rejoindb.simulation.invariant;

import io.rejoindb.simulation.host.Cluster;

/** All checkers of one run. They observe the cluster from its start and are never turned off. */
public record Checkers(
    Generations generations,
    CommittedLog committedLog,
    FaultBound faultBound,
    OnlyProvenReplicasCount provenReplicas) {
  /** Which invariants end a run. */
  public enum Scope {
    ALL,
    /**
     * Only those that a client would notice. The mutation check uses this to show that a mutant
     * gives a wrong answer, and does not merely break the rule that was removed from it.
     */
    OUTCOMES,
    /** None, so that a run can go on after a loss beyond the fault bound. */
    NONE
  }

  public static Checkers attach(Cluster cluster, int dataSeatCount, int witnessCount, Scope scope) {
    Generations generations = new Generations();
    CommittedLog committedLog = new CommittedLog();
    HeldDeclarations heldDeclarations = new HeldDeclarations();
    RecoveryPromises promises = new RecoveryPromises();
    FaultBound faultBound =
        new FaultBound(
            cluster.getEnvironment().trace(),
            generations,
            committedLog,
            heldDeclarations,
            promises,
            dataSeatCount,
            witnessCount,
            cluster.getSettings().timing().trustsWitness());
    OnlyProvenReplicasCount provenReplicas = new OnlyProvenReplicasCount(generations);
    cluster.addObserver(generations);
    if (scope != Scope.NONE) {
      cluster.addObserver(new AcknowledgedWritesSurvive());
      cluster.addObserver(new NotAppliedWritesNeverCommit());
      cluster.addObserver(new ReadsAreNeverStale());
      cluster.addObserver(new KeysNeverExpireEarly());
      cluster.addObserver(new CommittedEntriesAgree());
      cluster.addObserver(new StateMachinesAgree());
      cluster.addObserver(new OneCommittingLeaderPerTerm());
      cluster.addObserver(new RefusedVolumesAreUnchanged());
      cluster.addObserver(new NoSecondBootstrap());
    }
    if (scope == Scope.ALL) {
      cluster.addObserver(new PromisesAreDurable());
      cluster.addObserver(new AbandonedHistoriesReplaceNothing(dataSeatCount));
      cluster.addObserver(new CrashesCorruptNothing());
      cluster.addObserver(new HealthyGroupsNeverStop(faultBound, cluster.getWatermarks()));
      cluster.addObserver(provenReplicas);
      committedLog.addListener(provenReplicas);
      committedLog.addListener(new MembershipMovesOneStep());
    }
    cluster.addObserver(committedLog);
    cluster.addObserver(heldDeclarations);
    cluster.addObserver(promises);
    cluster.addObserver(faultBound);
    committedLog.addListener(faultBound);
    return new Checkers(generations, committedLog, faultBound, provenReplicas);
  }
}
