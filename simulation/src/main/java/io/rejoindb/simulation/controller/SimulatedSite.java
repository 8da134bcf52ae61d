package io.rejoindb.simulation.controller;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.controller.core.Controller;
import io.rejoindb.controller.core.ControllerSettings;
import io.rejoindb.controller.core.Decision;
import io.rejoindb.controller.core.Inventory;
import io.rejoindb.controller.core.Site;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One controller process. Each of its requests and replies takes a delay that a run chooses. */
final class SimulatedSite implements Site {
  static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(3);
  private static final long ROUND_INTERVAL = 500 * MILLISECOND;

  /** The delays of a status request, of each half of the hook's {@code list}, and of an effect. */
  record Delays(LongSupplier status, LongSupplier list, LongSupplier effect) {
    static final Delays SHORT = new Delays(() -> MILLISECOND, () -> MILLISECOND, () -> MILLISECOND);
  }

  private final Machines machines;
  private final Environment environment;
  private Controller controller;
  private Delays delays = Delays.SHORT;

  /** Counts the crashes, each of which drops the replies that are on their way. */
  private int crashCount;

  SimulatedSite(Machines machines) {
    this.machines = machines;
    this.environment = machines.getGroup().environment();
    this.controller = createController();
  }

  void setDelays(Delays newDelays) {
    delays = newDelays;
  }

  /** Starts or restarts the controller. The effects that it has sent still arrive. */
  void restart() {
    crash();
    controller = createController();
    controller.runRound();
  }

  void crash() {
    crashCount++;
  }

  @Override
  public long getTime() {
    return environment.loop().getTime();
  }

  /** Each process answers at its own time, so that a view need not have been true at any moment. */
  @Override
  public void observeGroups(Consumer<List<GroupView>> callback) {
    List<MemberName> names = machines.getModel().listAssignedNames();
    List<Observation> observations = new ArrayList<>();
    for (MemberName name : names) {
      scheduleStep(
          delays.status().getAsLong(),
          () -> {
            observations.add(observeProcess(name));
            if (observations.size() == names.size()) {
              callback.accept(
                  List.of(new GroupView(Machines.GROUP, machines.getLayout(), observations)));
            }
          });
    }
  }

  @Override
  public void listInventory(Consumer<Inventory> callback) {
    scheduleStep(
        delays.list().getAsLong(),
        () -> {
          Inventory inventory = Inventory.parse(machines.getModel().formatInventory());
          scheduleStep(delays.list().getAsLong(), () -> callback.accept(inventory));
        });
  }

  @Override
  public void executeDecisions(List<Decision> decisions) {
    for (Decision decision : decisions) {
      environment.counters().increment(decision.kind());
      environment
          .trace()
          .recordDecision(
              "controller",
              () -> decision.kind() + " " + decision.subject() + " " + decision.reason());
      for (Decision.Effect effect : decision.effects()) {
        environment.loop().schedule(delays.effect().getAsLong(), () -> applyEffect(effect));
      }
    }
    scheduleStep(ROUND_INTERVAL, controller::runRound);
  }

  private Controller createController() {
    boolean keepsNames = machines.getKind() == Machines.Kind.KUBERNETES;
    return new Controller(this, new ControllerSettings(REPLACEMENT_DELAY, 1, 25, keepsNames));
  }

  private void scheduleStep(long delay, Runnable step) {
    int expectedCrashCount = crashCount;
    environment
        .loop()
        .schedule(
            delay,
            () -> {
              if (crashCount == expectedCrashCount) {
                step.run();
              }
            });
  }

  private Observation observeProcess(MemberName name) {
    Address address = machines.findAddress(name).orElse(null);
    if (address == null) {
      return Observation.ofUnknownAddress(name);
    }
    var failure = new StatusFailure(StatusFailure.Kind.NO_ANSWER, "no answer");
    return machines
        .findCore(name, address)
        .map(core -> Observation.ofStatus(address, createStatus(name, core)))
        .orElseGet(() -> Observation.ofFailure(name, address, failure));
  }

  private ProcessStatus createStatus(MemberName name, CoreHost core) {
    return new ProcessStatus(
        name,
        ProcessStatus.State.RUNNING,
        "",
        List.of(new ProcessStatus.Core(Machines.GROUP, core.getStatus())),
        null,
        null,
        null,
        new ProcessConfiguration(
            GroupFormat.LATEST, machines.getLayout().getDimensions(), 0, null, null),
        null,
        null,
        null,
        null);
  }

  private void applyEffect(Decision.Effect effect) {
    switch (effect) {
      case Decision.Start start -> machines.applyStart(start);
      case Decision.Retire retire -> machines.applyRetire(retire);
      case Decision.Request request ->
          machines
              .findCore(request.target().name(), requireNonNull(request.target().address()))
              .ifPresent(core -> sendRequest(core, request.action()));
    }
  }

  private void sendRequest(CoreHost core, AdminAction action) {
    if (action instanceof AdminAction.DeclareLost declaration
        && machines.checksDeclarations()
        && machines.findMachineOfLostVolume(declaration.generation()).isEmpty()) {
      throw new Violation("OnlyLostVolumesAreDeclared", declaration + " names an intact volume");
    }
    core.deliver(replica -> {
      RequestResult result = action.applyTo(replica);
      core.recordDecision(() -> action.getName() + ": " + result);
    });
  }
}
