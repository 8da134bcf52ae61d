package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;

/** Traces with a leader that is slow or silent. */
final class SlowLeaderScenarios {
  private SlowLeaderScenarios() {}

  /**
   * A flushes writes that its log lacks, and loses power. Its volume must count in the recovery.
   */
  static void flushStoreAheadOfLog(Script script) {
    ReplicaProcess process = script.listProcesses("A").getFirst();
    CoreHost leader = requireNonNull(process.getCore());
    process.setSyncDelay(SECOND);
    for (int i = 0; i < 3; i++) {
      script.requireWrite();
    }
    script.settle();
    script.check(
        "A applies what it has not synced",
        leader.getStatus().appliedIndex().isAfter(leader.getStorage().getDurableIndex()));
    leader.getStorage().flushStore();
    script.settle();

    script.cutPower("ABC");
    script.restart("AB");
    script.startEmpty("C");
    script.requireWrite();
  }

  static void delayLeader(Script script) {
    requireReplacementOfDelayedLeader(script, ReplicaEvent.Kind.TRANSFER_STARTED);
  }

  static void delayLeaderThatCannotHandOver(Script script) {
    script.dropMessages((_, _, message) -> message instanceof Message.TimeoutNow);
    requireReplacementOfDelayedLeader(script, ReplicaEvent.Kind.ELECTION_STARTED);
  }

  /** Only the standby hears nothing from the leader. */
  static void cutOffStandby(Script script) {
    MemberName standby =
        requireNonNull(script.getGroup().cluster().listServingCores().getFirst().getStandby())
            .name();
    script.dropMessages((sender, recipient, _) ->
        sender.name().value().equals("A") && recipient.name().equals(standby));
    script.check(
        "no election starts", !script.waitForEvents(ReplicaEvent.Kind.ELECTION_STARTED, 1));
  }

  private static void requireReplacementOfDelayedLeader(
      Script script, ReplicaEvent.Kind firstStep) {
    ReplicaProcess leader = script.listProcesses("A").getFirst();
    script
        .getGroup()
        .cluster()
        .getNetwork()
        .getLinks()
        .setSendDelay(leader.getAddress(), 25 * MILLISECOND);
    script.requireEvent(firstStep);
    script.requireEvent(ReplicaEvent.Kind.BECAME_LEADER);
    script.requireWrite();
    script.check("A no longer serves", requireNonNull(leader.getCore()).getSession() == null);
  }
}
