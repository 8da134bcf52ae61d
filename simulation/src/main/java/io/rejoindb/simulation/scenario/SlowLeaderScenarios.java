package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.Counters;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.network.Links;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Traces with a leader that is slow or silent. */
final class SlowLeaderScenarios {
  private SlowLeaderScenarios() {}

  /**
   * A flushes writes that its log lacks, and loses power. Its volume must count in the recovery.
   */
  static void flushStoreAheadOfLog(Script script) {
    ReplicaProcess process = script.listProcesses("A").getFirst();
    CoreHost leader = requireNonNull(process.getCore());
    leader.proposeFormat(GroupFormat.LATEST);
    script.requireWrite();
    script.settle();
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
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  static void delayLeader(Script script) {
    requireReplacementOfDelayedLeader(script, ReplicaEvent.Kind.TRANSFER_STARTED);
  }

  static void delayLeaderThatCannotHandOver(Script script) {
    script.dropMessages((_, _, message) -> message instanceof Message.TimeoutNow);
    requireReplacementOfDelayedLeader(script, ReplicaEvent.Kind.ELECTION_STARTED);
  }

  /**
   * The leader has seen a needless change, and so waits longer than A, which has restarted since.
   */
  static void delayLeaderAfterNeedlessChange(Script script) {
    Cluster cluster = script.getGroup().cluster();
    EventLoop loop = script.getGroup().environment().loop();
    Links links = cluster.getNetwork().getLinks();
    long settleTime = 50 * cluster.getSettings().timing().electionTimeout();
    delayLeader(script);
    links.setSendDelay(script.listProcesses("A").getFirst().getAddress(), 0);
    loop.runFor(settleTime);
    script.cutPower("A");
    script.restart("A");
    loop.runFor(settleTime);
    CoreHost leader = cluster.listServingCores().getFirst();
    Counters counters = script.getGroup().environment().counters();
    long transferCount = counters.getCount(ReplicaEvent.Kind.TRANSFER_STARTED);

    // A pre-vote that goes to anyone but the leader belongs to a campaign.
    AtomicBoolean hasCampaigned = new AtomicBoolean();
    script.dropMessages((_, recipient, message) -> {
      if (message instanceof Message.VoteRequest request
          && request.preVote()
          && !recipient.equals(leader.getIdentity().self())) {
        hasCampaigned.set(true);
      }
      return false;
    });

    links.setSendDelay(leader.getProcess().getAddress(), 25 * MILLISECOND);
    loop.runFor(settleTime);

    script.check(
        "the leader hands over",
        counters.getCount(ReplicaEvent.Kind.TRANSFER_STARTED) > transferCount);
    script.check("nobody campaigns against it", !hasCampaigned.get());
    script.requireWrite();
  }

  /** The standby asks for a handover in vain, and must stop once it has opened a new generation. */
  static void recoverUnderDelayedLeader(Script script) {
    Cluster cluster = script.getGroup().cluster();
    CoreHost leader = cluster.listServingCores().getFirst();
    List<String> requesters = new ArrayList<>();
    script.dropMessages((sender, _, message) -> {
      if (message instanceof Message.VoteRequest) {
        requesters.add(sender.name().value());
      }
      return message instanceof Message.VoteRequest || message instanceof Message.TimeoutNow;
    });
    cluster
        .getNetwork()
        .getLinks()
        .setSendDelay(leader.getProcess().getAddress(), 25 * MILLISECOND);
    script.require("the standby asks for a handover", () -> !requesters.isEmpty());

    script.partition(requesters.getFirst());
    String others = "BCDE".replace(requesters.getFirst(), "");
    script.cutPower(others);
    script.restart(others);
    cluster.getEnvironment().loop().runFor(SECOND / 2);
    cluster.getNetwork().healLinks();
    script.requireWrite();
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
