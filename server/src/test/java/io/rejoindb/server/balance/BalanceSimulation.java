package io.rejoindb.server.balance;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.topology.GroupView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The policies of 400 groups in virtual time, on the real placement over three zones. */
final class BalanceSimulation {
  static final ClusterLayout LAYOUT = new ClusterLayout("orders", 400, 5, 1);

  private record Event(long timeNanos, Runnable action) {}

  private static final Duration GOSSIP_LAG = Duration.ofSeconds(2);
  Predicate<MemberAddress> isRunning = _ -> true;

  int attemptCount;

  private final Random random = new Random(1);
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos));
  private final List<GroupView> currentViews = new ArrayList<>();
  private final List<GroupView> gossipedViews = new ArrayList<>();
  private long nowNanos;

  /** Starts each group with a random one of the members that pass {@code canLeadFirst}. */
  BalanceSimulation(int machineCount, Predicate<MemberAddress> canLeadFirst) {
    List<Placement.Machine> machines =
        IntStream.range(0, machineCount)
            .mapToObj(
                index -> new Placement.Machine("z" + index % 3 + "-" + index, "z" + index % 3))
            .toList();
    var addresses = Placement.compute(LAYOUT, machines, 7000).addresses();
    for (GroupId group : LAYOUT.getGroups()) {
      List<MemberAddress> members =
          LAYOUT.getMembers(group).stream()
              .map(name -> new MemberAddress(name, requireNonNull(addresses.get(name))))
              .toList();
      List<MemberAddress> eligible = members.stream().filter(canLeadFirst).toList();
      MemberAddress leader = eligible.get(random.nextInt(eligible.size()));
      currentViews.add(new GroupView(group, 1, 1, Term.ZERO, leader, members));
    }
    gossipedViews.addAll(currentViews);
    currentViews.forEach(this::startLeader);
  }

  static boolean isOutsideFirstZone(MemberAddress member) {
    return !member.address().host().startsWith("z0-");
  }

  void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (events.element().timeNanos() <= endNanos) {
      nowNanos = events.element().timeNanos();
      events.remove().action().run();
    }
    nowNanos = endNanos;
  }

  /** Returns the number of leaders on each machine that runs replicas. */
  Collection<Integer> getLeaderCounts() {
    Map<String, Integer> counts = new HashMap<>();
    for (GroupView view : currentViews) {
      for (MemberAddress member : listRunningMembers(view)) {
        counts.merge(member.address().host(), member.equals(view.leader()) ? 1 : 0, Integer::sum);
      }
    }
    return counts.values();
  }

  /** Returns a lower bound of the moves after which all counts are within one of each other. */
  int computeMinMoveCount() {
    Collection<Integer> counts = getLeaderCounts();
    int floor = LAYOUT.groupCount() / counts.size();
    int ceiling = Math.ceilDiv(LAYOUT.groupCount(), counts.size());
    return Math.max(
        counts.stream().mapToInt(count -> Math.max(0, count - ceiling)).sum(),
        counts.stream().mapToInt(count -> Math.max(0, floor - count)).sum());
  }

  private void startLeader(GroupView view) {
    scheduleCheck(view, new BalancePolicy(view.group(), view.leader(), Timing.DEFAULT, random));
  }

  private void scheduleCheck(GroupView view, BalancePolicy policy) {
    events.add(new Event(nowNanos + policy.drawCheckInterval(), () -> runCheck(view, policy)));
  }

  private void runCheck(GroupView view, BalancePolicy policy) {
    var period = new BalancePolicy.StablePeriod(view.term(), LogIndex.ZERO);
    var target =
        policy
            .chooseMove(
                period,
                listRunningMembers(view),
                new LeaderSpread(LAYOUT, List.copyOf(gossipedViews)),
                nowNanos)
            .filter(BalancePolicy.Move::isDue)
            .map(BalancePolicy.Move::target);
    attemptCount += target.isPresent() ? 1 : 0;
    if (target.isEmpty()) {
      scheduleCheck(view, policy);
      return;
    }
    int index = view.group().value();
    var next = new GroupView(view.group(), 1, 1, view.term().next(), target.get(), view.members());
    currentViews.set(index, next);
    events.add(new Event(nowNanos + GOSSIP_LAG.toNanos(), () -> gossipedViews.set(index, next)));
    startLeader(next);
  }

  private List<MemberAddress> listRunningMembers(GroupView view) {
    return view.members().stream().filter(isRunning).toList();
  }
}
