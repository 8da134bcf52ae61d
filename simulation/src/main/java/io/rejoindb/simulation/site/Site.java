package io.rejoindb.simulation.site;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotMap;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.simulation.experiment.HealthyGroup;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.topology.GossipTraffic;
import io.rejoindb.topology.GroupView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replays the timelines of all groups to their replicas' gossip agents, phase by phase. */
final class Site {
  /**
   * What one phase cost. Counts are means over the replicas, of what each received.
   *
   * @param spreadTimes for each new leader or owner, until all replicas that were running list it;
   *     sorted
   * @param settlingTime from the phase's last event until every replica lists every leader
   * @param staleReplicaCount the replicas that do not list every leader when the phase ends
   */
  record PhaseResult(
      double messageCount,
      double byteCount,
      int maxLinkCount,
      List<Long> spreadTimes,
      long settlingTime,
      long staleReplicaCount) {}

  private static final long POLL_INTERVAL = 5 * MILLISECOND;

  private static final int MAX_MOVES_PER_SECOND = 32;

  private final ClusterLayout layout;
  private final SiteOwnership ownership;
  private final EventLoop loop = new EventLoop();
  private final SeededRandom random = new SeededRandom(0);
  private final SiteNetwork network = new SiteNetwork(loop, random);
  private final Map<MemberName, SiteReplica> runningReplicas = new LinkedHashMap<>();
  private final Map<GroupId, LeaderHint> leaders = new HashMap<>();
  private final List<GroupTimeline.Event> events;
  private final List<Long> spreadTimes = new ArrayList<>();

  Site(int groupCount) {
    layout = new ClusterLayout("orders", groupCount, HealthyGroup.DATA_MEMBER_COUNT, 1);
    ownership = new SiteOwnership(layout);
    events =
        layout.getGroups().parallelStream()
            .map(GroupTimeline::recordEvents)
            .flatMap(List::stream)
            .toList();
    events.forEach(event -> loop.schedule(event.time(), () -> replayEvent(event)));
  }

  /** Runs {@code phase}, which must be the next one. */
  PhaseResult runPhase(Phase phase) {
    GossipTraffic traffic = network.getTraffic();
    long startMessageCount = traffic.getReceivedMessageCount();
    long startByteCount = traffic.getReceivedByteCount();
    long endTime = loop.getTime() + phase.duration;
    long lastEventTime =
        events.stream()
            .mapToLong(GroupTimeline.Event::time)
            .filter(time -> time <= endTime)
            .reduce(loop.getTime(), Math::max);
    spreadTimes.clear();
    loop.runFor(lastEventTime - loop.getTime());
    if (phase == Phase.MOVES) {
      scheduleMoves(phase.duration - SECOND);
    }
    for (SiteReplica replica : List.copyOf(runningReplicas.values())) {
      while (loop.getTime() < endTime && !knowsAllLeaders(replica)) {
        loop.runFor(Math.min(POLL_INTERVAL, endTime - loop.getTime()));
      }
    }
    long settlingTime = loop.getTime() - lastEventTime;
    loop.runFor(endTime - loop.getTime());
    double replicaCount = runningReplicas.size();
    return new PhaseResult(
        (double) (traffic.getReceivedMessageCount() - startMessageCount) / replicaCount,
        (double) (traffic.getReceivedByteCount() - startByteCount) / replicaCount,
        runningReplicas.values().stream().mapToInt(SiteReplica::getLinkCount).max().orElseThrow(),
        spreadTimes.stream().sorted().toList(),
        settlingTime,
        runningReplicas.values().stream().filter(replica -> !knowsAllLeaders(replica)).count());
  }

  /** Returns the views that one of the running replicas holds. */
  List<GroupView> getViews() {
    return runningReplicas.values().iterator().next().getTopology().getViews();
  }

  /** Counts the slots with a wrong owner in the map of one of the running replicas. */
  long countWrongOwners() {
    SlotMap slotMap = runningReplicas.values().iterator().next().getTopology().getSlotMap();
    return IntStream.range(0, ClusterLayout.SLOT_COUNT)
        .filter(slot -> !slotMap.getOwner(slot).equals(ownership.getOwner(slot)))
        .count();
  }

  private void scheduleMoves(long duration) {
    long interval = SECOND / Math.min(MAX_MOVES_PER_SECOND, layout.groupCount());
    for (long delay = 0; delay < duration; delay += interval) {
      loop.schedule(delay, this::moveRandomSlot);
    }
  }

  private void moveRandomSlot() {
    int slot = random.nextInt(ClusterLayout.SLOT_COUNT);
    GroupId source = ownership.getOwner(slot);
    GroupId target = new GroupId(random.nextInt(layout.groupCount()));
    SlotClaim claim = ownership.moveSlot(slot, target);
    for (GroupId group : List.of(source, target)) {
      layout
          .getMembers(group)
          .forEach(name ->
              requireNonNull(runningReplicas.get(name))
                  .getAgent()
                  .onOwnershipChanged(ownership.getOwnership(group)));
    }
    measureSpread(
        replica -> replica.knowsClaim(claim),
        List.copyOf(runningReplicas.values()),
        loop.getTime());
  }

  private boolean knowsAllLeaders(SiteReplica replica) {
    return leaders.entrySet().stream()
        .allMatch(entry -> replica.knowsLeader(entry.getKey(), entry.getValue().term()));
  }

  private void replayEvent(GroupTimeline.Event event) {
    MemberName name = layout.getMemberName(event.group(), event.seatIndex());
    switch (event.kind()) {
      case STARTED -> startReplica(event.group(), name);
      case STOPPED -> requireNonNull(runningReplicas.remove(name)).stop();
      case LOST_POWER -> requireNonNull(runningReplicas.remove(name)).cutPower();
      case STARTED_SERVING ->
          changeLeader(
              event.group(), new LeaderHint(name, SiteReplica.getAddress(name), event.term()));
    }
  }

  private void startReplica(GroupId group, MemberName name) {
    SiteReplica replica = new SiteReplica(layout, name, loop, network, random);
    runningReplicas.put(name, replica);
    network.addReplica(replica);
    replica.getTopology().setOwnership(ownership.getOwnership(group));
    replica.getAgent().start();
    LeaderHint leader = leaders.get(group);
    if (leader != null && !leader.name().equals(name)) {
      replica.setLeader(leader);
    }
  }

  private void changeLeader(GroupId group, LeaderHint leader) {
    leaders.put(group, leader);
    for (MemberName name : layout.getMembers(group)) {
      SiteReplica replica = runningReplicas.get(name);
      if (replica != null) {
        replica.setLeader(leader);
      }
    }
    measureSpread(
        replica -> replica.knowsLeader(group, leader.term()),
        List.copyOf(runningReplicas.values()),
        loop.getTime());
  }

  private void measureSpread(
      Predicate<SiteReplica> isInformed, List<SiteReplica> replicas, long startTime) {
    for (int index = 0; index < replicas.size(); index++) {
      SiteReplica replica = replicas.get(index);
      if (replica.isRunning() && !isInformed.test(replica)) {
        List<SiteReplica> remaining = replicas.subList(index, replicas.size());
        loop.schedule(POLL_INTERVAL, () -> measureSpread(isInformed, remaining, startTime));
        return;
      }
    }
    spreadTimes.add(loop.getTime() - startTime);
  }
}
