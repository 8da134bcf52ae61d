package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.controller.core.BalanceRules;
import io.rejoindb.controller.core.Controller;
import io.rejoindb.controller.core.ControllerSettings;
import io.rejoindb.controller.core.Decision;
import io.rejoindb.controller.core.Inventory;
import io.rejoindb.controller.core.MachineState;
import io.rejoindb.controller.core.Site;
import io.rejoindb.controller.model.MachineModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits across groups. Machine {@code i} has member {@code i} of each of four groups. */
class ControllerRulesTest implements Site {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 4, 5, 1);
  private static final Duration DELAY = Duration.ofMinutes(15);
  private static final List<Placement.Machine> MACHINES =
      IntStream.range(0, 20)
          .mapToObj(index -> new Placement.Machine("m" + index, "z" + index % 3))
          .toList();

  private final MachineModel model = new MachineModel();
  private final List<Decision> decisions = new ArrayList<>();
  private Controller controller = createController();
  private FakeCluster cluster;
  private long time;
  private int listCount;

  @BeforeEach
  void createSite(@TempDir Path directory) throws IOException {
    cluster = FakeCluster.createHealthy(directory, LAYOUT);
    MACHINES.forEach(machine -> model.setState(machine, MachineState.UP));
    for (MemberName name : LAYOUT.getAllProcesses()) {
      model.assignName(
          name, "m" + (LAYOUT.isWitness(name) ? 5 : ClusterLayout.getMemberIndex(name)));
    }
  }

  @Test
  void healthySiteCallsTheHookOnceAMinute() {
    for (int round = 0; round < 60; round++) {
      assertThat(runRoundAfter(Duration.ofSeconds(2))).isEmpty();
    }

    assertThat(listCount).isEqualTo(2);
  }

  @Test
  void replacesAfterTheDelayInTheSameZoneOnDifferentMachinesUpToTheLimit() {
    killMachine(1, MachineState.DOWN);

    assertThat(runRoundAfter(Duration.ZERO)).isEmpty();
    assertThat(runRoundAfter(DELAY.minusSeconds(1))).isEmpty();
    assertThat(runRoundAfter(Duration.ofSeconds(1)))
        .containsExactly("orders-0-6 on m7", "orders-1-6 on m10");
    assertThat(runRoundAfter(Duration.ofSeconds(1))).isEmpty();
  }

  @Test
  void restartedControllerCountsTheRunningRepairs() {
    killMachine(1, MachineState.DOWN);
    runRoundAfter(Duration.ZERO);
    assertThat(runRoundAfter(DELAY)).hasSize(2);

    controller = createController();
    runRoundAfter(Duration.ZERO);

    assertThat(runRoundAfter(DELAY)).isEmpty();
  }

  @Test
  void replacesOneMemberOfAGroupAtATime() {
    controller = new Controller(this, new ControllerSettings(DELAY, 100, 10, false));
    killMachine(1, MachineState.FENCED);
    killMachine(2, MachineState.FENCED);

    assertThat(runRoundAfter(Duration.ZERO)).hasSize(4).allMatch(start -> start.contains("-1 on"));
    assertThat(runRoundAfter(Duration.ofSeconds(10))).isEmpty();
    LAYOUT.getGroups().forEach(group -> cluster.getProcess("orders-" + group + "-1").wipe());
    assertThat(runRoundAfter(DELAY)).isEmpty();
  }

  @Test
  void massFailurePausesReplacementsAndRestartsTheDelay() {
    MemberName replacedName = new MemberName("orders-0-99");
    model.assignName(replacedName, "m19");
    assertThat(model.tryRetire(replacedName, null)).isTrue();
    List.of(1, 2, 5, 19).forEach(index -> killMachine(index, MachineState.DOWN));
    runRoundAfter(Duration.ZERO);

    assertThat(runRoundAfter(DELAY)).isEmpty();
    // A machine whose members were replaced does not count.
    assertThat(decisions).last().asString().contains("3 of 20 machines are down");

    model.setState(MACHINES.get(5), MachineState.UP);
    assertThat(runRoundAfter(Duration.ofSeconds(1))).isEmpty();
    assertThat(runRoundAfter(DELAY)).hasSize(2);
  }

  @Test
  void leavesAMemberThatRespondsWhateverTheHookSays() {
    model.setState(MACHINES.get(1), MachineState.FENCED);
    model.setState(MACHINES.get(5), MachineState.FENCED);

    runRoundAfter(Duration.ZERO);
    runRoundAfter(DELAY);

    assertThat(decisions).isEmpty();
  }

  @Test
  void leavesAStoppedMemberOfARunningMachineToTheScheduler() {
    cluster.stopProcess("orders-0-1");

    runRoundAfter(Duration.ZERO);

    assertThat(runRoundAfter(DELAY)).isEmpty();
  }

  @Test
  void neverPutsTwoProcessesOfAGroupOnOneMachine() {
    MACHINES.subList(6, 20).forEach(machine -> model.setState(machine, MachineState.CORDONED));
    killMachine(1, MachineState.FENCED);

    assertThat(runRoundAfter(Duration.ZERO)).isEmpty();
    assertThat(decisions).hasSize(4).allMatch(wait -> wait.reason().contains("no machine is up"));
  }

  @Test
  void movesAWitnessOnlyOnceItsMachineIsFenced() {
    killMachine(5, MachineState.DOWN);
    runRoundAfter(Duration.ZERO);
    assertThat(runRoundAfter(DELAY)).isEmpty();

    killMachine(5, MachineState.FENCED);

    assertThat(runRoundAfter(Duration.ZERO)).containsExactly("orders-witness-0 on m8");
  }

  @Test
  void declaresNothingForAMemberWithAVolumeElsewhere() {
    cluster.loseQuorum(new GroupId(0), "orders-0-1");
    model.setState(MACHINES.get(1), MachineState.DOWN);
    model.assignName(new MemberName("orders-0-1"), "m7");
    model.setState(MACHINES.get(7), MachineState.FENCED);

    runRoundAfter(DELAY);
    assertThat(decisions).extracting(Decision::kind).containsOnly(Decision.Kind.WAIT);

    model.setState(MACHINES.get(1), MachineState.FENCED);
    runRoundAfter(Duration.ZERO);
    assertThat(decisions).extracting(Decision::kind).containsExactly(Decision.Kind.DECLARE_LOST);
  }

  @Test
  void rebalancesOnlyAfterAGroupOfAHealthyClusterWasHotForTheWholeDelay() {
    BalanceRules rules = new BalanceRules(DELAY);
    cluster.reportWrites("orders-2-0", 900, 1);
    assertThat(decideBalanceAfter(rules, Duration.ZERO)).isEmpty();
    assertThat(decideBalanceAfter(rules, DELAY)).isEmpty();

    cluster.reportWrites("orders-2-0", 4_000, 1);
    assertThat(decideBalanceAfter(rules, Duration.ZERO)).isEmpty();
    assertThat(decideBalanceAfter(rules, DELAY))
        .contains("group 2 has 4,000 requests per second, and the mean is 1,000");
    assertThat(decideBalanceAfter(rules, Duration.ofSeconds(1))).isEmpty();

    cluster.stopProcess("orders-0-1");
    assertThat(decideBalanceAfter(rules, DELAY)).isEmpty();
  }

  @Test
  void rebalancesASmallerExcessOfDataOnAHalfFullDisk() {
    BalanceRules rules = new BalanceRules(Duration.ZERO);
    List.of(0, 1, 2).forEach(group -> reportDisk(group, 9, 50));
    reportDisk(3, 13, 50);
    assertThat(decideBalanceAfter(rules, Duration.ZERO)).isEmpty();

    reportDisk(3, 13, 25);

    assertThat(decideBalanceAfter(rules, Duration.ZERO)).get().asString().startsWith("group 3");
  }

  private void reportDisk(int group, long dataGibibytes, long totalGibibytes) {
    long dataBytes = dataGibibytes << 30;
    long totalBytes = totalGibibytes << 30;
    var disk = new ResourceUsage.Disk(dataBytes, dataBytes, totalBytes - dataBytes, totalBytes);
    cluster.getProcess("orders-" + group + "-0").usage = new ResourceUsage(disk, null, null, null);
  }

  private Optional<String> decideBalanceAfter(BalanceRules rules, Duration delay) {
    time += delay.toNanos();
    return rules.decide(cluster.client.getStatus().groups(), time);
  }

  private Controller createController() {
    return new Controller(this, new ControllerSettings(DELAY, 2, 10, false));
  }

  private void killMachine(int index, MachineState state) {
    model.setState(MACHINES.get(index), state);
    model.listAssignedNames().stream()
        .filter(name -> MACHINES.get(index).host().equals(model.findAssignedHost(name)))
        .forEach(name -> cluster.stopProcess(name.value()));
  }

  /** Returns the round's starts, which the scheduler records but does not run. */
  private List<String> runRoundAfter(Duration delay) {
    time += delay.toNanos();
    controller.runRound();
    List<String> starts = new ArrayList<>();
    for (Decision decision : decisions) {
      for (Decision.Effect effect : decision.effects()) {
        if (effect instanceof Decision.Start start) {
          assertThat(model.tryStart(start.name(), start.host(), start.oldHost())).isTrue();
          starts.add(start.name() + " on " + start.host());
        }
      }
    }
    return starts;
  }

  @Override
  public long getTime() {
    return time;
  }

  @Override
  public void observeGroups(Consumer<List<GroupView>> callback) {
    callback.accept(cluster.client.collectViews(LAYOUT.getGroups()));
  }

  @Override
  public void listInventory(Consumer<Inventory> callback) {
    listCount++;
    callback.accept(Inventory.parse(model.formatInventory()));
  }

  @Override
  public void executeDecisions(List<Decision> roundDecisions) {
    decisions.clear();
    decisions.addAll(roundDecisions);
  }
}
