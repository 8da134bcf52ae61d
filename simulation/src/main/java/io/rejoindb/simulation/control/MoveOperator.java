package io.rejoindb.simulation.control;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.simulation.serving.ServingHost;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Starts and aborts moves at any leader, deposed ones too, and claims the slots that a forced
 * recovery has orphaned. It also names groups as lost that are not, in claims that must fail.
 */
public final class MoveOperator {
  private static final long END_TIMEOUT = 120 * SECOND;
  private static final long CLAIM_TIMEOUT = 10 * SECOND;
  private static final long POLL_INTERVAL = 100 * MILLISECOND;
  private static final int MAX_ADJACENT_SLOT_COUNT = 2;

  /** A command that a leader has accepted. */
  public enum Action {
    MOVE_SLOTS,
    ABORT_MOVE,
    CLAIM_SLOTS
  }

  private final Environment environment;
  private final GroupLinks links;
  private final SeededRandom random;
  private final long meanInterval;
  private final double abortProbability;
  private int remainingMoveCount = 30;
  private boolean isStopped;
  private boolean hasNamedLostGroup;

  public MoveOperator(Environment environment, GroupLinks links) {
    this.environment = environment;
    this.links = links;
    random = environment.random().fork();
    meanInterval = random.drawLogUniform(20 * MILLISECOND, 400 * MILLISECOND);
    abortProbability = random.drawElement(List.of(0.0, 0.05, 0.2));
  }

  public void start() {
    scheduleCommand(
        random.drawExponential(meanInterval),
        () -> {
          startMove(random.drawElement(links.listGroups()));
          // Slots in transit look orphaned too, and such a claim must be refused.
          if (random.drawChance(abortProbability)) {
            claimSlots(drawSlots());
          }
          start();
        });
  }

  public void stop() {
    isStopped = true;
    // A killed leader never answers its claim. Any other has answered by then.
    environment
        .loop()
        .schedule(
            CLAIM_TIMEOUT,
            () -> links.listGroups().forEach(group -> links.setReachable(group, true)));
  }

  /**
   * May abort a move of {@code group} at its present step, or move on what that has just acquired.
   */
  public void aimCommand(GroupId group) {
    long delay = random.drawLogUniform(10 * MICROSECOND, 20 * MILLISECOND);
    if (random.drawChance(abortProbability)) {
      scheduleCommand(delay, () -> abortMove(group));
    } else if (random.drawChance(abortProbability)) {
      scheduleCommand(delay, () -> claimSlots(drawSlots()));
    } else if (random.drawChance(0.2)) {
      scheduleCommand(delay, () -> startMove(group));
    }
  }

  /**
   * Tells {@code group}, which has just lost its volumes, that one of two unreachable groups is
   * lost. After the refusal both return, that one last.
   */
  public void aimRefusedClaim(GroupId group) {
    List<GroupId> others = listOtherGroups(group);
    if (isStopped || hasNamedLostGroup || others.size() < 2 || random.nextBoolean()) {
      return;
    }
    hasNamedLostGroup = true;
    GroupId lostGroup = random.drawElement(others);
    others.forEach(other -> links.setReachable(other, false));
    Runnable reconnect =
        () ->
            others.forEach(other ->
                environment
                    .loop()
                    .schedule(
                        other.equals(lostGroup) ? SECOND : 0,
                        () -> links.setReachable(other, true)));
    confirmWithoutGroup(group, lostGroup, reconnect);
  }

  private void confirmWithoutGroup(GroupId group, GroupId lostGroup, Runnable onEnded) {
    ServingHost leader = links.getHosts(group).drawLeader(random);
    if (leader == null || !leader.getOwnership().needsConfirmation()) {
      scheduleCommand(POLL_INTERVAL, () -> confirmWithoutGroup(group, lostGroup, onEnded));
      return;
    }
    leader
        .getMover()
        .claimSlots(
            SlotSet.EMPTY,
            List.of(lostGroup),
            result -> {
              recordResult(Action.CLAIM_SLOTS, group, "without group " + lostGroup, result);
              onEnded.run();
            });
  }

  /** Soon moves those of {@code slots} that {@code source} then owns to {@code target}. */
  public void returnSlots(GroupId source, SlotSet slots, GroupId target) {
    scheduleCommand(
        POLL_INTERVAL,
        () ->
            startMove(
                source, target, leader -> slots.intersect(leader.getOwnership().getOwnedSlots())));
  }

  /** Claims slots of a group that serves, and names it as lost. All faults must have ended. */
  public void claimSlotsOfLiveGroup() {
    GroupId group = random.drawElement(links.listGroups());
    claimSlots(group, drawSlots(), List.of(random.drawElement(listOtherGroups(group))));
    environment.loop().runFor(POLL_INTERVAL);
  }

  /**
   * Waits until no move is left and each slot has one owner. Only if {@code mayClaim} does the
   * operator help.
   */
  public void requireEndOfMoves(boolean mayClaim) {
    long deadline = environment.loop().getTime() + END_TIMEOUT;
    while (true) {
      Map<GroupId, SlotOwnership> ownerships = new TreeMap<>();
      for (GroupId group : links.listGroups()) {
        callLeader(group, leader -> ownerships.put(group, leader.getOwnership()));
      }
      if (ownerships.size() == links.listGroups().size()
          && !links.hasUnreachableGroups()
          && ownerships.values().stream().noneMatch(SlotOwnership::needsConfirmation)) {
        SlotCoverage coverage = SlotCoverage.compute(ownerships);
        if (coverage.isExact()
            && ownerships.values().stream().allMatch(ownership -> ownership.moves().isEmpty())) {
          return;
        }
        if (mayClaim && !coverage.orphaned().isEmpty()) {
          claimSlots(drawPart(coverage.orphaned(), ownerships.values()));
        }
      }
      if (environment.loop().getTime() > deadline) {
        throw new Violation("MovesEnd", "the groups remain at " + ownerships);
      }
      environment.loop().runFor(POLL_INTERVAL);
    }
  }

  /** Draws some of {@code orphaned} whose rows are all in the same moves. */
  private SlotSet drawPart(SlotSet orphaned, Collection<SlotOwnership> ownerships) {
    int slot = random.drawElement(orphaned.ranges()).first();
    SlotSet part = orphaned;
    for (SlotOwnership ownership : ownerships) {
      for (SlotMove move : ownership.moves()) {
        part =
            move.slots().contains(slot)
                ? part.intersect(move.slots())
                : part.subtract(move.slots());
      }
    }
    return part;
  }

  private void startMove(GroupId source) {
    startMove(
        source,
        random.drawElement(listOtherGroups(source)),
        leader ->
            drawSlots()
                .intersect(
                    random.drawChance(0.9) ? leader.getOwnership().getOwnedSlots() : SlotSet.ALL));
  }

  private void startMove(
      GroupId source, GroupId target, Function<ServingHost, SlotSet> slotSelector) {
    callLeader(
        source,
        leader -> {
          SlotSet slots = slotSelector.apply(leader);
          if (!slots.isEmpty() && remainingMoveCount > 0) {
            leader
                .getMover()
                .startMove(
                    slots,
                    target,
                    result ->
                        recordResult(Action.MOVE_SLOTS, source, slots + " to " + target, result));
          }
        });
  }

  private void abortMove(GroupId source) {
    callLeader(
        source,
        leader -> {
          if (!leader.getOwnership().moves().isEmpty()) {
            UUID moveId = random.drawElement(leader.getOwnership().moves()).id();
            leader
                .getMover()
                .abortMove(
                    moveId, result -> recordResult(Action.ABORT_MOVE, source, moveId, result));
          }
        });
  }

  private void claimSlots(SlotSet slots) {
    claimSlots(random.drawElement(links.listGroups()), slots, List.of());
  }

  private List<GroupId> listOtherGroups(GroupId group) {
    return links.listGroups().stream().filter(other -> !other.equals(group)).toList();
  }

  private void claimSlots(GroupId group, SlotSet slots, List<GroupId> lostGroups) {
    callLeader(
        group,
        leader ->
            leader
                .getMover()
                .claimSlots(
                    slots,
                    lostGroups,
                    result -> recordResult(Action.CLAIM_SLOTS, group, slots, result)));
  }

  /**
   * Draws the slots of some partitions, with a few adjacent ones, so that the sets of two moves
   * overlap in part.
   */
  private SlotSet drawSlots() {
    List<SlotRange> ranges = new ArrayList<>();
    do {
      int slot = ModelState.computeSlot(random.drawElement(ModelState.PARTITIONS));
      ranges.add(
          new SlotRange(
              slot - random.nextInt(MAX_ADJACENT_SLOT_COUNT + 1),
              slot + random.nextInt(MAX_ADJACENT_SLOT_COUNT + 1)));
    } while (random.drawChance(0.4));
    return new SlotSet(ranges);
  }

  private void callLeader(GroupId group, Consumer<ServingHost> call) {
    ServingHost leader = links.getHosts(group).drawLeader(random);
    if (leader != null) {
      call.accept(leader);
    }
  }

  private void scheduleCommand(long delay, Runnable command) {
    environment
        .loop()
        .schedule(
            delay,
            () -> {
              if (!isStopped) {
                command.run();
              }
            });
  }

  private void recordResult(Action action, GroupId group, Object argument, RequestResult result) {
    environment
        .trace()
        .recordDecision(
            "operator", () -> "%s %s at group %s: %s".formatted(action, argument, group, result));
    if (result.accepted()) {
      environment.counters().increment(action);
      remainingMoveCount -= action == Action.MOVE_SLOTS ? 1 : 0;
    }
  }
}
