package io.rejoindb.controller.host;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.controller.core.Controller;
import io.rejoindb.controller.core.ControllerSettings;
import io.rejoindb.controller.core.Decision;
import io.rejoindb.controller.core.Inventory;
import io.rejoindb.controller.core.Site;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The controller's host for a real cluster. */
public final class LiveSite implements Site {
  private final AdminClient client;
  private final SchedulerHook hook;
  private final DecisionLog log;
  private final boolean isDryRun;
  private final Set<Decision.Effect> runningEffects = ConcurrentHashMap.newKeySet();
  private volatile Round lastRound = new Round(System.nanoTime(), List.of());

  private List<GroupView> views = List.of();

  /** Those of the last inventory. An address template lists no name without a seat. */
  private List<MemberName> assignedNames = List.of();

  private record Round(long endTime, List<Decision> decisions) {}

  public LiveSite(AdminClient client, SchedulerHook hook, DecisionLog log, boolean isDryRun) {
    this.client = client;
    this.hook = hook;
    this.log = log;
    this.isDryRun = isDryRun;
  }

  /** Starts a round every {@code interval}, until the thread is interrupted. */
  public void runController(ControllerSettings settings, Duration interval)
      throws InterruptedException {
    log.writeEvent(
        "STARTED", "site", isDryRun ? "as a dry run: decisions are only logged" : "the controller");
    Controller controller = new Controller(this, settings);
    while (true) {
      long startTime = getTime();
      log.runLoggingFailure("site", controller::runRound);
      Thread.sleep(interval.minusNanos(getTime() - startTime));
    }
  }

  /** Returns the time since a round last ended without a failure, or else since the start. */
  public Duration getRoundAge() {
    return Duration.ofNanos(getTime() - lastRound.endTime());
  }

  /** Returns the number of decisions of {@code kind} in that round. */
  public long countDecisions(Decision.Kind kind) {
    return lastRound.decisions().stream().filter(decision -> decision.kind() == kind).count();
  }

  @Override
  public long getTime() {
    return System.nanoTime();
  }

  @Override
  public void observeGroups(Consumer<List<GroupView>> callback) {
    AdminClient current = client.withCurrentLayout();
    views = current.collectViews(current.getConfig().getLayout().getGroups(), assignedNames);
    // The groups that this controller can see are still repaired.
    log.runLoggingFailure("site", () -> current.checkLayout(views));
    views.forEach(view -> log.runLoggingFailure("group-" + view.group(), () -> checkAccess(view)));
    callback.accept(views);
  }

  private static void checkAccess(GroupView view) {
    if (view.getResponders().stream()
        .allMatch(responder -> responder.report().kind() == MemberKind.WITNESS)) {
      for (Observation observation : view.observations()) {
        if (observation.isRejected()) {
          throw new AdminException(
              "no member gives its status; %s: %s"
                  .formatted(observation.name(), requireNonNull(observation.failure()).detail()));
        }
      }
    }
  }

  @Override
  public void listInventory(Consumer<Inventory> callback) {
    if (!isDryRun) {
      log.runLoggingFailure("site", this::checkAdministratorPassword);
    }
    Inventory inventory = hook.listInventory();
    assignedNames = List.copyOf(inventory.getAssignments().keySet());
    callback.accept(inventory);
  }

  /** The password would otherwise be used first in an outage. */
  private void checkAdministratorPassword() {
    views.stream()
        .flatMap(view -> view.findLeader().stream())
        .findFirst()
        .ifPresent(leader ->
            client
                .getGateway()
                .checkAdministratorPassword(
                    leader.name(), requireNonNull(leader.observation().address())));
  }

  /** Each effect has its own thread, so that a slow hook delays no declaration. */
  @Override
  public void executeDecisions(List<Decision> decisions) {
    lastRound = new Round(getTime(), decisions);
    for (Decision decision : decisions) {
      log.writeEvent(decision.kind().name(), decision.subject(), decision.reason());
      for (Decision.Effect effect : decision.effects()) {
        if (!isDryRun && runningEffects.add(effect)) {
          Thread.startVirtualThread(() -> {
            log.runLoggingFailure(decision.subject(), () -> applyEffect(decision, effect));
            runningEffects.remove(effect);
          });
        }
      }
    }
  }

  private void applyEffect(Decision decision, Decision.Effect effect) {
    switch (effect) {
      case Decision.Start start -> hook.startProcess(start);
      case Decision.Retire retire -> hook.retireName(retire);
      case Decision.Request request -> {
        RequestResult result = client.send(request.target(), request.group(), request.action());
        if (!result.accepted()) {
          log.writeFailure(
              "REJECTED",
              decision.subject(),
              "by " + request.target().name() + ": " + result.detail());
        }
      }
    }
  }
}
