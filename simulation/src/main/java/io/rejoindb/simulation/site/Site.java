package io.rejoindb.simulation.site;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.server.gossip.GossipTraffic;
import io.rejoindb.server.gossip.GroupView;
import io.rejoindb.simulation.experiment.HealthyGroup;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Replays the timelines of all groups to their replicas' gossip agents, phase by phase. */
final class Site {
  /**
   * What one phase cost. Counts are means over the replicas, of what each received.
   *
   * @param spreadTimes for each new leader, until all replicas that were running list it; sorted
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

  private final ClusterLayout layout;
  private final EventLoop loop = new EventLoop();
  private final SeededRandom random = new SeededRandom(0);
  private final SiteNetwork network = new SiteNetwork(loop, random);
  private final Map<MemberName, SiteReplica> runningReplicas = new LinkedHashMap<>();
  private final Map<GroupId, LeaderHint> leaders = new HashMap<>();
  private final List<GroupTimeline.Event> events;
  private final List<Long> spreadTimes = new ArrayList<>();

  Site(int groupCount) {
    layout = new ClusterLayout("orders", groupCount, HealthyGroup.DATA_MEMBER_COUNT, 1);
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
    measureSpread(group, leader, List.copyOf(runningReplicas.values()), loop.getTime());
  }

  private void measureSpread(
      GroupId group, LeaderHint leader, List<SiteReplica> replicas, long startTime) {
    for (int index = 0; index < replicas.size(); index++) {
      SiteReplica replica = replicas.get(index);
      if (replica.isRunning() && !replica.knowsLeader(group, leader.term())) {
        List<SiteReplica> remaining = replicas.subList(index, replicas.size());
        loop.schedule(POLL_INTERVAL, () -> measureSpread(group, leader, remaining, startTime));
        return;
      }
    }
    spreadTimes.add(loop.getTime() - startTime);
  }
}
