package io.rejoindb.controller.core;

import io.rejoindb.admin.status.GroupView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a site in rounds. Its state only delays decisions or keeps facts that stay true, so a
 * restart or a second controller is safe. docs/controller.md has the safety argument.
 */
public final class Controller {
  /** A healthy site needs no inventory, but a broken hook should show before it is needed. */
  private static final long MAX_INVENTORY_AGE = Duration.ofMinutes(1).toNanos();

  private final Site site;
  private final HookCalls hookCalls = new HookCalls();
  private final RetirementRules retirementRules = new RetirementRules(hookCalls);
  private final FencedGenerations fencedGenerations = new FencedGenerations();
  private final ReplacementRules replacementRules;
  private @Nullable Long inventoryTime;

  public Controller(Site site, ControllerSettings settings) {
    this.site = site;
    this.replacementRules = new ReplacementRules(settings, hookCalls);
  }

  /**
   * Observes the groups, and only then asks the scheduler: an earlier inventory could describe the
   * predecessor of the volume that a declaration names.
   */
  public void runRound() {
    site.observeGroups(views -> {
      views.forEach(fencedGenerations::recordSeats);
      if (needsInventory(views)) {
        site.listInventory(inventory -> site.executeDecisions(decide(views, inventory)));
      } else {
        replacementRules.resetTimers();
        site.executeDecisions(List.of());
      }
    });
  }

  private boolean needsInventory(List<GroupView> views) {
    return inventoryTime == null
        || site.getTime() - inventoryTime >= MAX_INVENTORY_AGE
        || !views.stream().allMatch(GroupSurvey::isComplete);
  }

  private List<Decision> decide(List<GroupView> views, Inventory inventory) {
    long now = site.getTime();
    inventoryTime = now;
    hookCalls.beginRound(now, inventory);
    List<GroupSurvey> groups =
        views.stream().map(view -> new GroupSurvey(view, inventory, fencedGenerations)).toList();
    fencedGenerations.recordFences(groups);
    List<Decision> decisions = new ArrayList<>();
    for (GroupSurvey group : groups) {
      if (!group.hasLeader()) {
        decisions.addAll(RecoveryRules.decide(group, hookCalls));
      }
    }
    decisions.addAll(retirementRules.decide(groups, inventory));
    decisions.addAll(RecoveryRules.restartFencedWitnesses(groups, inventory, hookCalls));
    decisions.addAll(
        replacementRules.decide(
            groups.stream().filter(GroupSurvey::hasLeader).toList(), inventory, now));
    return decisions;
  }
}
