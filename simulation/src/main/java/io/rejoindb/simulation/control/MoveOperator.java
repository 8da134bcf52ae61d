package io.rejoindb.simulation.control;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.config.SlotCoverage;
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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/** Starts and aborts moves at any leader, deposed ones too. */
public final class MoveOperator {
  private static final long END_TIMEOUT = 120 * SECOND;
  private static final long POLL_INTERVAL = 100 * MILLISECOND;
  private static final int MAX_ADJACENT_SLOT_COUNT = 2;

  /** A command that a leader has accepted. */
  public enum Action {
    MOVE_SLOTS,
    ABORT_MOVE
  }

  private final Environment environment;
  private final GroupLinks links;
  private final SeededRandom random;
  private final long meanInterval;
  private final double abortProbability;
  private int remainingMoveCount = 30;
  private boolean isStopped;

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

          start();
        });
  }

  public void stop() {
    isStopped = true;
  }

  /**
   * May abort a move of {@code group} at its present step, or move on what that has just acquired.
   */
  public void aimCommand(GroupId group) {
    long delay = random.drawLogUniform(10 * MICROSECOND, 20 * MILLISECOND);
    if (random.drawChance(abortProbability)) {
      scheduleCommand(delay, () -> abortMove(group));

    } else if (random.drawChance(0.2)) {
      scheduleCommand(delay, () -> startMove(group));
    }
  }

  /** Soon moves those of {@code slots} that {@code source} then owns to {@code target}. */
  public void returnSlots(GroupId source, SlotSet slots, GroupId target) {
    scheduleCommand(
        POLL_INTERVAL,
        () ->
            startMove(
                source, target, leader -> slots.intersect(leader.getOwnership().getOwnedSlots())));
  }

  /** Waits until no move and none of {@code ballots} is left, and each slot has one owner. */
  public void requireEndOfMoves(BallotOperator ballots) {
    long deadline = environment.loop().getTime() + END_TIMEOUT;
    while (true) {
      Map<GroupId, SlotOwnership> ownerships = new TreeMap<>();
      for (GroupId group : links.listGroups()) {
        callLeader(group, leader -> ownerships.put(group, leader.getOwnership()));
      }
      if (ownerships.size() == links.listGroups().size()
          && ballots.isIdle()
          && ownerships.values().stream()
              .allMatch(own -> own.canMoveSlots() && own.moves().isEmpty())
          && SlotCoverage.compute(ownerships).isExact()) {
        return;
      }
      if (environment.loop().getTime() > deadline) {
        throw new Violation("MovesEnd", "the groups remain at " + ownerships);
      }
      environment.loop().runFor(POLL_INTERVAL);
    }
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

  private List<GroupId> listOtherGroups(GroupId group) {
    return links.listGroups().stream().filter(other -> !other.equals(group)).toList();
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
