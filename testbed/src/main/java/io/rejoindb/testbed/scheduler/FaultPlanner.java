package io.rejoindb.testbed.scheduler;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.scheduler.FaultKind.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws plans. A plan is a stream of rounds, and a round is a list of concurrent faults. It depends
 * only on the seed and the placement, so every machine draws the same one.
 *
 * <p>A round has at most one fault per group and one per witness, and damages fewer than half of a
 * group's members, counting its witnesses. Rounds start on healthy groups, so that keeps the plan
 * within the fault bound.
 */
public final class FaultPlanner {
  private static final int WITNESS_ROUND_PERIOD = 3;
  private static final int LEADER_TARGET_PERIOD = 3;
  private static final int MIN_DELAY_MILLIS = 200;
  private static final int MAX_DELAY_MILLIS = 700;
  private static final int MIN_DURATION_MILLIS = 200;
  private static final int MAX_DURATION_MILLIS = 1200;

  private final ClusterLayout layout;
  private final Map<MemberName, String> hosts = new HashMap<>();
  private final int proxiedGroupCount;
  private final Random random;

  /** How often each kind was drawn. The rarest comes next, so that a short run covers all. */
  private final Map<FaultKind, Integer> drawCounts = new HashMap<>();

  FaultPlanner(
      ClusterLayout layout, Function<MemberName, String> hostOf, int proxiedGroupCount, long seed) {
    this.layout = layout;
    this.proxiedGroupCount = proxiedGroupCount;
    this.random = new Random(seed);
    layout.getAllProcesses().forEach(name -> hosts.put(name, hostOf.apply(name)));
  }

  public static FaultPlanner create(LocalCluster cluster, long seed) {
    return new FaultPlanner(
        cluster.getLayout(),
        name -> cluster.getAddresses().getAddress(name).host(),
        cluster.getOptions().proxiedGroupCount(),
        seed);
  }

  /** Returns endless rounds of the given kinds, as far as the placement allows each. */
  public Stream<List<Fault>> planChurn(List<FaultKind> kinds) {
    return Stream.generate(() -> drawRound(kinds));
  }

  /** Returns a restart of every process: one member of each group at a time, then the witnesses. */
  public Stream<List<Fault>> planRollingRestart() {
    Function<GroupId, List<MemberName>> listProcesses =
        group ->
            Stream.concat(layout.getMembers(group).stream(), layout.getWitnesses(group).stream())
                .toList();
    return IntStream.range(0, layout.groupSize() + layout.witnessesPerGroup())
        .mapToObj(index ->
            layout.getGroups().stream()
                .map(group -> listProcesses.apply(group).get(index))
                .distinct()
                .map(name ->
                    new Fault(FaultKind.RESTART, List.of(name), false, drawDelay(), Duration.ZERO))
                .toList());
  }

  /**
   * Returns one round with one fault on {@code member}, and on drawn others if it needs more.
   *
   * @throws IllegalArgumentException if the placement does not allow it
   */
  public Stream<List<Fault>> planEvent(FaultKind kind, MemberName member, Duration duration) {
    if (!hosts.containsKey(member)) {
      throw new IllegalArgumentException(member + " is not a process of this cluster");
    }
    List<GroupId> otherGroups = new ArrayList<>(layout.getGroups());
    otherGroups.removeAll(layout.getGroupsOf(member));
    List<MemberName> members =
        drawMembers(kind, member, otherGroups, layout.groupSize() / 2)
            .orElseThrow(
                () -> new IllegalArgumentException(kind + " is not possible for " + member));
    return Stream.of(List.of(new Fault(kind, members, false, Duration.ZERO, duration)));
  }

  private List<Fault> drawRound(List<FaultKind> kinds) {
    List<Fault> faults = new ArrayList<>();
    int damageLimit = layout.groupSize() / 2;
    if (layout.witnessesPerGroup() > 0 && random.nextInt(WITNESS_ROUND_PERIOD) == 0) {
      drawFault(kinds, pick(layout.getAllWitnesses()), List.of(), 1).ifPresent(faults::add);
      damageLimit -= faults.size();
    }
    List<GroupId> idleGroups = shuffle(layout.getGroups());
    while (!idleGroups.isEmpty() && damageLimit > 0) {
      MemberName member = pick(layout.getMembers(idleGroups.removeLast()));
      Optional<Fault> fault = drawFault(kinds, member, idleGroups, damageLimit);
      if (fault.isPresent()) {
        faults.add(fault.get());
        fault.get().members().forEach(name -> idleGroups.removeAll(layout.getGroupsOf(name)));
      }
    }
    return faults;
  }

  private Optional<Fault> drawFault(
      List<FaultKind> kinds, MemberName member, List<GroupId> idleGroups, int damageLimit) {
    List<FaultKind> candidates = shuffle(kinds);
    // Link faults come first among equals, because few groups allow them.
    candidates.sort(
        Comparator.<FaultKind>comparingInt(kind -> drawCounts.getOrDefault(kind, 0))
            .thenComparing(kind -> !kind.needsProxies()));
    for (FaultKind kind : candidates) {
      Optional<List<MemberName>> members = drawMembers(kind, member, idleGroups, damageLimit);
      if (members.isPresent()) {
        drawCounts.merge(kind, 1, Integer::sum);
        Duration duration =
            Duration.ofMillis(random.nextInt(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS));
        return Optional.of(
            new Fault(kind, members.get(), drawTargetsLeader(kind, member), drawDelay(), duration));
      }
    }
    return Optional.empty();
  }

  /** Machines could disagree about the leader, so only a plan for one machine targets it. */
  private boolean drawTargetsLeader(FaultKind kind, MemberName member) {
    return kind.scope != Scope.GROUP
        && !layout.isWitness(member)
        && hosts.values().stream().distinct().count() == 1
        && random.nextInt(LEADER_TARGET_PERIOD) == 0;
  }

  private Optional<List<MemberName>> drawMembers(
      FaultKind kind, MemberName member, List<GroupId> idleGroups, int damageLimit) {
    if (layout.isWitness(member) && !kind.appliesToWitness()) {
      return Optional.empty();
    }
    if (kind.scope == Scope.MEMBER) {
      return Optional.of(List.of(member));
    }
    GroupId group = layout.getGroupsOf(member).getFirst();
    if (kind == FaultKind.ISOLATE) {
      return Optional.of(List.of(member)).filter(_ -> group.value() < proxiedGroupCount);
    }
    List<MemberName> groupMembers = shuffle(layout.getMembers(group));
    if (kind.scope == Scope.GROUP) {
      return Optional.of(groupMembers);
    }
    Stream<MemberName> partners =
        switch (kind.scope) {
          case LINK -> groupMembers.stream().filter(_ -> group.value() < proxiedGroupCount);
          case PAIR_IN_GROUP ->
              groupMembers.stream().filter(name -> damageLimit >= 2 && shareHost(member, name));
          default ->
              idleGroups.stream()
                  .flatMap(other -> shuffle(layout.getMembers(other)).stream())
                  .filter(name -> shareHost(member, name));
        };
    return partners
        .filter(name -> !name.equals(member))
        .findFirst()
        .map(name -> List.of(member, name));
  }

  private boolean shareHost(MemberName first, MemberName second) {
    return Objects.equals(hosts.get(first), hosts.get(second));
  }

  private Duration drawDelay() {
    return Duration.ofMillis(random.nextInt(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS));
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private <T> List<T> shuffle(List<T> values) {
    List<T> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
