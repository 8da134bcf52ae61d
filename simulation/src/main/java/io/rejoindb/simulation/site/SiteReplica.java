package io.rejoindb.simulation.site;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.topology.GossipAgent;
import io.rejoindb.topology.GossipHost;
import io.rejoindb.topology.GossipLink;
import io.rejoindb.topology.OwnStatus;
import io.rejoindb.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process of a site, with the production gossip agent and no core. */
final class SiteReplica implements GossipHost {
  private static final HistoryId HISTORY_ID = new HistoryId(new UUID(0, 1));
  private static final int PORT = 7000;

  private final EventLoop loop;
  private final SiteNetwork network;
  private final Topology topology;
  private final GossipAgent agent;
  private final List<GossipLink> links = new ArrayList<>();

  private @Nullable LeaderHint leader;
  private Consumer<Consumer<SlotOwnership>> ownershipReader = _ -> {};
  private boolean isRunning = true;
  private boolean hasPower = true;

  SiteReplica(
      ClusterLayout layout,
      MemberName name,
      EventLoop loop,
      SiteNetwork network,
      SeededRandom random) {
    this.loop = loop;
    this.network = network;
    this.topology =
        new Topology(layout, name, getAddress(name), other -> Optional.of(getAddress(other)));
    this.agent = new GossipAgent(topology, this, random, this::createStatus);
  }

  /** Returns an address as long as a DNS name of a scheduler. */
  static Address getAddress(MemberName name) {
    return new Address(name + ".orders.production.internal", PORT);
  }

  MemberName getName() {
    return topology.getSelf().name();
  }

  Topology getTopology() {
    return topology;
  }

  GossipAgent getAgent() {
    return agent;
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean hasPower() {
    return hasPower;
  }

  int getLinkCount() {
    return links.size();
  }

  /** Returns whether this process lists the leader of {@code term} or a later one. */
  boolean knowsLeader(GroupId group, Term term) {
    return !term.isAfter(topology.getTerm(group));
  }

  /** Returns whether the view of the claim's owner has its epoch or a later one. */
  boolean knowsClaim(SlotClaim claim) {
    var view = topology.findView(claim.owner());
    return view != null
        && view.claims().stream()
            .anyMatch(known ->
                known.slots().contains(claim.slots().first())
                    && !claim.epoch().isAfter(known.epoch()));
  }

  void addLink(GossipLink link) {
    links.add(link);
    link.addCloseListener(() -> links.remove(link));
  }

  void setLeader(LeaderHint newLeader) {
    leader = newLeader;
    agent.onLeaderChanged(newLeader);
  }

  /** Makes {@code reader} answer {@link #readOwnership}. */
  void setOwnershipReader(Consumer<Consumer<SlotOwnership>> reader) {
    ownershipReader = reader;
  }

  @Override
  public void readOwnership(Consumer<SlotOwnership> onConfirmed) {
    ownershipReader.accept(onConfirmed);
  }

  void stop() {
    agent.close();
    exit();
  }

  void cutPower() {
    hasPower = false;
    exit();
  }

  /** Runs {@code task} after {@code delay} nanoseconds, unless the process has exited by then. */
  void schedule(long delay, Runnable task) {
    loop.schedule(
        delay,
        () -> {
          if (isRunning) {
            task.run();
          }
        });
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    schedule(delay.toNanos(), task);
  }

  @Override
  public void connect(MemberName name, Address address, Consumer<@Nullable GossipLink> onFinished) {
    network.connect(this, name, onFinished);
  }

  private void exit() {
    isRunning = false;
    links.forEach(GossipLink::close);
  }

  /** The commit index is the time, as in a group that is never idle. */
  private OwnStatus createStatus() {
    if (leader == null) {
      return OwnStatus.NONE;
    }
    List<Seat> servedSeats =
        leader.name().equals(getName())
            ? topology.getLayout().getMembers(topology.getOwnGroup()).stream()
                .map(member -> Seat.createAbsent(member, MemberKind.DATA))
                .toList()
            : List.of();
    LogPosition position = new LogPosition(leader.term(), new LogIndex(loop.getTime()));
    return new OwnStatus(new Watermark(HISTORY_ID, 0, position), leader.term(), servedSeats);
  }
}
