package io.rejoindb.simulation.backup;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import io.rejoindb.transfer.ArchiveResponder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes requests to any process that believes that it leads, a deposed one too. */
final class LeaderLink {
  private static final long LATENCY = 200_000;
  private static final long MAX_DELAY = 2 * SECOND;
  private static final long TIMEOUT = 3 * SECOND;

  private record Leader(CoreHost core, ServingHost host) implements ArchiveResponder.Host {
    @Override
    public @Nullable ServingSession findSession() {
      return core.getSession();
    }

    @Override
    public @Nullable AgreedTime findTime() {
      return core.findAgreedTime();
    }

    @Override
    public @Nullable Timeline findTimeline() {
      return host.findTimeline();
    }

    @Override
    public <T> void callCore(BiConsumer<Replica, Consumer<T>> action, Consumer<T> callback) {
      core.deliver(replica ->
          action.accept(
              replica, result -> core.getProcess().schedule(0, () -> callback.accept(result))));
    }
  }

  private final EventLoop loop;
  private final SeededRandom random;
  private final GroupLinks links;
  private final Map<GroupId, Cluster> clusters;
  private final Set<GroupId> unreachableGroups = new TreeSet<>();
  private double delayProbability;

  LeaderLink(
      EventLoop loop, SeededRandom random, GroupLinks links, Map<GroupId, Cluster> clusters) {
    this.loop = loop;
    this.random = random;
    this.links = links;
    this.clusters = clusters;
    delayProbability = random.drawElement(List.of(0.0, 0.05, 0.3));
  }

  /** Cuts the link to {@code group} for {@code duration}. */
  void cutGroup(GroupId group, long duration) {
    unreachableGroups.add(group);
    loop.schedule(duration, () -> unreachableGroups.remove(group));
  }

  void stopDelays() {
    delayProbability = 0;
  }

  /**
   * Calls {@code onReply} once, with null if no leader has answered.
   *
   * @param onHistory first gets the history of the chosen leader
   */
  void fetchReply(
      GroupId group,
      ArchiveRequest request,
      Consumer<History> onHistory,
      Consumer<@Nullable ArchiveReply> onReply) {
    AtomicBoolean isAnswered = new AtomicBoolean();
    Consumer<ArchiveReply> answer =
        reply -> {
          if (!isAnswered.getAndSet(true)) {
            onReply.accept(reply.equals(ArchiveReply.UNAVAILABLE) ? null : reply);
          }
        };
    loop.schedule(TIMEOUT, () -> answer.accept(ArchiveReply.UNAVAILABLE));
    Consumer<ArchiveReply> send = reply -> loop.schedule(drawDelay(), () -> answer.accept(reply));
    List<CoreHost> cores = requireNonNull(clusters.get(group)).listServingCores();
    if (cores.isEmpty() || unreachableGroups.contains(group)) {
      send.accept(ArchiveReply.UNAVAILABLE);
      return;
    }
    CoreHost core = random.drawElement(cores);
    onHistory.accept(requireNonNull(core.getSession()).history());
    Leader leader = new Leader(core, links.getHosts(group).getHost(core.getProcess()));
    long maxBytes = random.drawLogUniform(1, 4 << 20);
    core.getProcess()
        .schedule(
            drawDelay(), () -> ArchiveResponder.computeReply(leader, request, maxBytes, send));
  }

  private long drawDelay() {
    return random.drawChance(delayProbability)
        ? random.drawLogUniform(LATENCY, MAX_DELAY)
        : LATENCY;
  }
}
