package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Needs a log that was never compacted, which no {@link Scenario} has. */
class ForcedRecoveryTest {
  private static final Member REPLACEMENT = new Member(new MemberName("N"), MemberKind.DATA, 1);

  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(3, 0),
          new HostSettings(
              Timing.DEFAULT,
              HostSettings.createStorageOptions(64 << 20),
              MILLISECOND,
              MILLISECOND,
              0,
              true,
              0),
          Checkers.Scope.ALL);
  private final Script script = new Script(group);

  @Test
  void recoversTheLogOfAReplacementThatHasNotCopiedItsSeatYet() {
    ReplicaProcess replacement = startReplacementWithoutSeat();
    ReplicaProcess replaced = script.listProcesses("B").getFirst();
    script.cutPower("AC");
    script.heal();
    script.startEmpty("AC");
    script.requireRefusal();
    LogIndex bestIndex = getLastIndex(replacement);

    group.operator().forceRecover();
    script.require("B copies the log", () -> getLastIndex(replaced).equals(bestIndex));
    script.settle();
    group.operator().forceRecover();
    script.requireWrite();

    assertThat(replaced.getCore().getSession().startIndex()).isGreaterThan(bestIndex);
  }

  @Test
  void recoversIfOnlyAReplacementWithoutASeatHasALog() {
    startReplacementWithoutSeat();
    script.cutPower("ABC");
    script.heal();
    script.startEmpty("ABC");
    script.requireRefusal();

    for (int attempt = 0; attempt < 3; attempt++) {
      group.operator().forceRecover();
      script.settle();
    }

    assertThat(script.tryWrite()).isTrue();
  }

  /** Returns N, whose log is longer than B's, and ends before the entry that gives N a seat. */
  private ReplicaProcess startReplacementWithoutSeat() {
    script.createGroup("A");
    CoreHost leader = script.listProcesses("A").getFirst().getCore();
    for (int i = 0; i < 30; i++) {
      group.cluster().submitWrite(leader, leader.getSession(), 100_000);
      script.requireWrite();
    }
    // A volume that matches would copy the log without the operator.
    script.cutPower("B");
    script.startEmpty("B");
    Map<String, Long> maxIndexes = Map.of("B", 30L, "N", 60L);
    script.dropMessages((_, recipient, message) ->
        message instanceof Message.Append append
            && !append.entries().isEmpty()
            && append.entries().getLast().index().value()
                > maxIndexes.getOrDefault(recipient.name().value(), Long.MAX_VALUE));
    ReplicaProcess replaced = script.listProcesses("B").getFirst();
    ReplicaProcess replacement =
        group
            .scheduler()
            .start(
                REPLACEMENT, group.cluster().createVolume(), group.scheduler().drawFreeAddress());
    group.scheduler().publishAddress(REPLACEMENT);
    script.settle();
    group.operator().replaceMember(replaced.getMember(), REPLACEMENT);
    script.require(
        "N overtakes B", () -> getLastIndex(replacement).isAfter(getLastIndex(replaced)));
    script.settle();
    return replacement;
  }

  private static LogIndex getLastIndex(ReplicaProcess process) {
    return process.getCore().getStatus().report().lastPosition().index();
  }
}
