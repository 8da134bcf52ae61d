package io.rejoindb.topology;

import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import io.rejoindb.topology.GossipMessage.WatermarkRequest;
import io.rejoindb.topology.GossipMessage.WatermarkSync;
import io.rejoindb.topology.GossipMessage.Watermarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One request to all {@link Observers} of this replica's group: a fetch of their watermarks, or a
 * sync of one. It opens its own connections, because after a cold restart no link is up yet.
 */
final class ObserverRound {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Topology topology;
  private final GossipHost host;
  private final @Nullable Watermark syncedWatermark;
  private final Consumer<Answers> onFinished;
  private final GroupId group;
  private final Observers observers;
  private final Observers countedObservers;
  private final Optional<GroupId> unconfiguredObserver;
  private final WatermarkTable answers;
  private final List<GossipLink> links = new ArrayList<>();
  private final Map<MemberName, GroupId> answeredNames = new HashMap<>();
  private final Set<MemberAddress> pendingTargets = new HashSet<>();
  private boolean awaitsAll;
  private boolean isFinished;

  /**
   * Creates an idle round.
   *
   * @param syncedWatermark null for a fetch
   * @param answers holds the earlier answers, and gets those of this round
   */
  ObserverRound(
      Topology topology,
      GossipHost host,
      @Nullable Watermark syncedWatermark,
      WatermarkTable answers,
      Consumer<Answers> onFinished) {
    this.topology = topology;
    this.host = host;
    this.syncedWatermark = syncedWatermark;
    this.answers = answers;
    this.onFinished = onFinished;
    this.group = topology.getOwnGroup();
    this.unconfiguredObserver = topology.findUnconfiguredObserver();
    this.observers = Observers.choose(topology.getLayout(), group);
    this.countedObservers = observers.retainCreated(topology::isKnownToBeCreated);
  }

  /** Like {@link #askQuorum}, but also waits for the others: any may have the latest watermark. */
  void askAll(Duration timeout) {
    awaitsAll = true;
    askQuorum(timeout);
  }

  /**
   * Runs {@code onFinished} in a later task, once a quorum has answered or after {@code timeout}.
   */
  void askQuorum(Duration timeout) {
    host.schedule(timeout, this::finishRound);
    askSilentObservers();
    host.schedule(Duration.ZERO, this::checkCompletion);
    host.schedule(RETRY_INTERVAL, this::retryUntilQuorum);
  }

  private void askSilentObservers() {
    for (Neighbors.Position seat : observers.listSeats()) {
      for (MemberAddress target : topology.listSeatCandidates(seat)) {
        if (!answeredNames.containsKey(target.name()) && pendingTargets.add(target)) {
          host.connect(
              target.name(), target.address(), link -> sendRequest(seat.group(), target, link));
        }
      }
    }
  }

  private void retryUntilQuorum() {
    if (!isFinished && !hasQuorum()) {
      askSilentObservers();
      host.schedule(RETRY_INTERVAL, this::retryUntilQuorum);
    }
  }

  private void sendRequest(GroupId targetGroup, MemberAddress target, @Nullable GossipLink link) {
    if (link == null) {
      finishRequest(target);
    } else if (isFinished) {
      link.close();
    } else {
      links.add(link);
      link.addCloseListener(() -> finishRequest(target));
      link.setReceiver((_, message) -> {
        if (message instanceof Watermarks(var watermarks)) {
          answers.raiseAll(watermarks);
          if (watermarks.stream().noneMatch(this::competesWithSync)) {
            answeredNames.put(target.name(), targetGroup);
          }
        }
        link.close();
      });
      if (syncedWatermark == null) {
        link.send(new WatermarkRequest(group));
      } else if (link.getProtocol().isAtLeast(PeerProtocol.V4)) {
        link.send(new WatermarkSync(new GroupWatermark(group, syncedWatermark)));
      } else {
        link.close();
      }
    }
  }

  /** Two write quorums intersect, so at most one history of an epoch is ever synced. */
  private boolean competesWithSync(GroupWatermark stored) {
    return syncedWatermark != null
        && stored.watermark().epoch() >= syncedWatermark.epoch()
        && !stored.watermark().historyId().equals(syncedWatermark.historyId());
  }

  private void finishRequest(MemberAddress target) {
    pendingTargets.remove(target);
    host.schedule(Duration.ZERO, this::checkCompletion);
  }

  private boolean hasQuorum() {
    ToIntFunction<GroupId> countAnswers =
        observerGroup -> Collections.frequency(answeredNames.values(), observerGroup);
    return unconfiguredObserver.isEmpty()
        && (syncedWatermark == null
            ? countedObservers.isReadQuorum(countAnswers)
            : countedObservers.isWriteQuorum(countAnswers));
  }

  private void checkCompletion() {
    if (hasQuorum() && (!awaitsAll || pendingTargets.isEmpty())) {
      finishRound();
    }
  }

  private void finishRound() {
    if (!isFinished) {
      isFinished = true;
      links.forEach(GossipLink::close);
      onFinished.accept(
          new Answers(
              answers.listWatermarks(group), hasQuorum() ? List.of() : listSilentObservers()));
    }
  }

  private List<MemberName> listSilentObservers() {
    if (unconfiguredObserver.isPresent()) {
      return topology.getLayout().getMembers(unconfiguredObserver.get());
    }
    return countedObservers.listSeats().stream()
        .flatMap(seat -> topology.listSeatNames(seat).stream())
        .filter(name -> !answeredNames.containsKey(name))
        .distinct()
        .sorted()
        .toList();
  }
}
