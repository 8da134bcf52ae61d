package io.rejoindb.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.controller.model.MachineModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rounds over scripted processes and inventories. Member {@code i} starts on machine {@code i}. */
class ControllerRoundTest implements Site {
  private static final GroupId GROUP = new GroupId(0);
  private static final Duration REPLACEMENT_DELAY = Duration.ofMinutes(15);
  private static final MemberName SPARE = new MemberName("orders-0-6");

  private final MachineModel machines = new MachineModel();
  private final List<Decision.Effect> effects = new ArrayList<>();
  private FakeCluster cluster;
  private long time;
  private Runnable onList = () -> {};
  private UnaryOperator<String> inventoryEditor = UnaryOperator.identity();

  @BeforeEach
  void createSite(@TempDir Path directory) throws IOException {
    cluster = FakeCluster.createHealthy(directory, new ClusterLayout("orders", 1, 5, 0));
    IntStream.range(0, 7).forEach(index -> setState(index, MachineState.UP));
    IntStream.range(0, 5)
        .forEach(index -> machines.assignName(new MemberName("orders-0-" + index), "m" + index));
  }

  @Test
  void keepsASecondVolumeWhileTheFirstReplacementIsPending() {
    Controller controller = createController(true);
    stopMachine(1);
    stopMachine(2);
    Decision.Start first = runUntilStart(controller);
    inventoryEditor = text -> text.replace("member " + first.name(), "detached " + first.name());

    time += Duration.ofMinutes(1).toNanos();
    controller.runRound();

    assertThat(effects).containsExactly(first);
  }

  @Test
  void startsNoSuccessorOnTheMachineOfASpare() {
    machines.assignName(SPARE, "m5");
    cluster.startUnlistedProcess(SPARE);
    stopMachine(2);

    assertThat(runUntilStart(createController(false)).host()).isEqualTo("m6");
  }

  @Test
  void doesNotRetireASpareThatGotASeatDuringTheRound() {
    assertSeatedSpareIsNotRetired(true);
  }

  @Test
  @ExpectedToFail(
      value = "Two inventories do not show that a machine was down between them",
      withExceptions = AssertionError.class)
  void doesNotRetireASpareWhosePredecessorAlsoFailedDuringTheRound() {
    assertSeatedSpareIsNotRetired(false);
  }

  @Test
  void replacesAFencedMemberWhileAnotherReplacementIsPending() {
    Controller controller = createController(true);
    stopMachine(1);
    Decision.Start first = runUntilStart(controller);
    inventoryEditor = text -> text.replace("member " + first.name(), "detached " + first.name());
    stopMachine(3);
    setState(3, MachineState.FENCED);

    time += Duration.ofMinutes(1).toNanos();
    controller.runRound();

    assertThat(effects)
        .extracting(effect -> ((Decision.Start) effect).name().value())
        .containsExactly("orders-0-1", "orders-0-3");
  }

  @Test
  void machinesWithoutMembersDoNotHideAMassFailure() {
    IntStream.range(7, 30)
        .forEach(index -> setState(index, index < 15 ? MachineState.DOWN : MachineState.UP));
    stopMachine(1);
    stopMachine(2);
    var controller = new Controller(this, new ControllerSettings(REPLACEMENT_DELAY, 16, 10, true));

    controller.runRound();
    time += REPLACEMENT_DELAY.toNanos();
    controller.runRound();

    assertThat(effects).isEmpty();
  }

  private void assertSeatedSpareIsNotRetired(boolean isPredecessorDown) {
    Controller controller = createController(false);
    machines.assignName(SPARE, "m5");
    FakeProcess spare = cluster.startUnlistedProcess(SPARE);
    spare.running = false;
    setState(5, MachineState.DOWN);
    if (isPredecessorDown) {
      stopMachine(1);
    }
    controller.runRound();

    // The spare's machine boots, another controller gives it the seat, and the machine fails again.
    onList =
        () -> {
          stopMachine(1);
          FakeProcess leader = cluster.getProcess("orders-0-0");
          var replacement = new AdminAction.ReplaceMember(new MemberName("orders-0-1"), SPARE);
          var _ = cluster.send(leader.name, leader.address, GROUP, replacement);
        };
    controller.runRound();

    assertThat(effects).noneMatch(Decision.Retire.class::isInstance);
  }

  @Override
  public long getTime() {
    return time;
  }

  @Override
  public void observeGroups(Consumer<List<GroupView>> callback) {
    callback.accept(List.of(cluster.client.observeGroup(GROUP, machines.listAssignedNames())));
  }

  @Override
  public void listInventory(Consumer<Inventory> callback) {
    onList.run();
    callback.accept(Inventory.parse(inventoryEditor.apply(machines.formatInventory())));
  }

  @Override
  public void executeDecisions(List<Decision> decisions) {
    decisions.forEach(decision -> effects.addAll(decision.effects()));
  }

  private Controller createController(boolean keepsNames) {
    return new Controller(this, new ControllerSettings(REPLACEMENT_DELAY, 16, 100, keepsNames));
  }

  private Decision.Start runUntilStart(Controller controller) {
    controller.runRound();
    time += REPLACEMENT_DELAY.toNanos();
    controller.runRound();
    return (Decision.Start) effects.getFirst();
  }

  private void stopMachine(int index) {
    cluster.stopProcess("orders-0-" + index);
    setState(index, MachineState.DOWN);
  }

  private void setState(int index, MachineState state) {
    machines.setState(new Placement.Machine("m" + index, "zone-" + index % 3), state);
  }
}
