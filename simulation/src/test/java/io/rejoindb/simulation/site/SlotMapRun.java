package io.rejoindb.simulation.site;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Clients ask random seeds for the slot map, while groups are emptied and refilled and replicas
 * lose power and restart. A confirmed map must name each group that has had slots since the
 * request.
 */
public final class SlotMapRun {
  public static final String OMITTED_GROUP = "a confirmed map omits a group";

  private static final int STEP_COUNT = 1_500;

  private final ClusterLayout layout = new ClusterLayout("orders", 4, 3, 0);
  private final EventLoop loop = new EventLoop();
  private final SeededRandom random;
  private final SiteNetwork network;
  private final Map<MemberName, SiteReplica> replicas = new HashMap<>();
  private final List<SlotOwnership> ownerships = new ArrayList<>();

  private long epoch;
  private long term;
  private int confirmedCount;
  private boolean hasOmittedGroup;

  private SlotMapRun(long seed) {
    random = new SeededRandom(seed);
    network = new SiteNetwork(loop, random);
    layout
        .getGroups()
        .forEach(
            group -> ownerships.add(SlotOwnership.createInitial(layout.getInitialSlots(group))));
    layout.getAllProcesses().forEach(this::restartReplica);
  }

  /** Returns the failure, or an empty string. */
  public static String run(long seed) {
    SlotMapRun run = new SlotMapRun(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      run.runStep();
    }
    if (run.hasOmittedGroup) {
      return OMITTED_GROUP;
    }
    return run.confirmedCount < STEP_COUNT / 10 ? "few maps are confirmed" : "";
  }

  private void runStep() {
    List<MemberName> names = layout.getAllProcesses();
    MemberName name = names.get(random.nextInt(names.size()));
    int operation = random.nextInt(100);
    if (operation < 2) {
      replicas.get(name).cutPower();
    } else if (operation < 20 && !replicas.get(name).isRunning()) {
      restartReplica(name);
    } else if (operation < 35) {
      moveSlots(random.nextInt(layout.groupCount()), random.nextInt(layout.groupCount()));
    } else if (replicas.get(name).isRunning()) {
      requestMap(replicas.get(name));
    }
    loop.runFor(random.drawLogUniform(1, 50 * MILLISECOND));
  }

  /** The first member of each group leads it whenever it runs. */
  private void restartReplica(MemberName name) {
    GroupId group = layout.findGroup(name).orElseThrow();
    MemberName leader = layout.getMemberName(group, 0);
    SiteReplica replica = new SiteReplica(layout, name, loop, network, random);
    replicas.put(name, replica);
    network.addReplica(replica);
    replica.getTopology().setOwnership(ownerships.get(group.value()));
    replica.getAgent().start();
    replica.setLeader(new LeaderHint(leader, SiteReplica.getAddress(leader), new Term(++term)));
    if (name.equals(leader)) {
      replica.setOwnershipReader(onConfirmed -> {
        SlotOwnership committed = ownerships.get(group.value());
        replica.schedule(
            random.drawLogUniform(1, 100 * MILLISECOND), () -> onConfirmed.accept(committed));
      });
    }
  }

  /** Moves all slots of {@code source}, or half of its first range. */
  private void moveSlots(int source, int target) {
    SlotSet owned = ownerships.get(source).getOwnedSlots();
    if (source == target || owned.ranges().isEmpty() || !hasLeader(source) || !hasLeader(target)) {
      return;
    }
    var first = owned.ranges().getFirst();
    SlotSet slots =
        random.nextBoolean()
            ? owned
            : SlotSet.ofRange(first.first(), (first.first() + first.last()) / 2);
    epoch++;
    for (int group : List.of(source, target)) {
      GroupId recipient = group == source ? new GroupId(target) : null;
      ownerships.set(
          group, ownerships.get(group).assignSlots(slots, SlotEpoch.fromLong(epoch), recipient));
      getLeader(group).getAgent().onOwnershipChanged(ownerships.get(group));
    }
  }

  /** Only a slot that stays in its group from the request to the reply is promised. */
  private void requestMap(SiteReplica seed) {
    List<SlotOwnership> before = List.copyOf(ownerships);
    seed.getAgent()
        .confirmSlotMap(
            Set.of(),
            isConfirmed -> {
              confirmedCount += isConfirmed ? 1 : 0;
              for (GroupId group : layout.getGroups()) {
                SlotOwnership current = ownerships.get(group.value());
                boolean hasKeptSlot =
                    before.get(group.value()).assignments().stream()
                        .anyMatch(kept -> kept.isOwned() && current.assignments().contains(kept));
                hasOmittedGroup |=
                    isConfirmed
                        && hasKeptSlot
                        && !seed.getTopology().getSlotMap().getOwners().contains(group);
              }
            });
  }

  private boolean hasLeader(int group) {
    return getLeader(group).isRunning();
  }

  private SiteReplica getLeader(int group) {
    return replicas.get(layout.getMemberName(new GroupId(group), 0));
  }
}
