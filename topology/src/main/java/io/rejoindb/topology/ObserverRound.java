package io.rejoindb.topology;

import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import io.rejoindb.topology.GossipMessage.SeatRequest;
import io.rejoindb.topology.GossipMessage.Seats;
import io.rejoindb.topology.GossipMessage.ServingLeader;
import io.rejoindb.topology.GossipMessage.VolumeState;
import io.rejoindb.topology.GossipMessage.WatermarkRequest;
import io.rejoindb.topology.GossipMessage.WatermarkSync;
import io.rejoindb.topology.GossipMessage.Watermarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request to all {@link Observers} of this replica's group: a fetch of their watermarks, or a
 * sync of one. It opens its own connections, because after a cold restart no link is up yet.
 */
final class ObserverRound {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Topology topology;
  private final GossipHost host;
  private final GroupFormat format;
  private final boolean mayOmitGroup;
  private final @Nullable Watermark syncedWatermark;
  private final Consumer<Answers> onFinished;
  private final GroupId group;
  private final Observers observers;
  private final Observers countedObservers;
  private Optional<GroupId> unconfiguredObserver;
  private final WatermarkTable answers;
  private final List<GossipLink> links = new ArrayList<>();
  private final ObserverTimeout observerTimeout;
  private final Map<GroupId, AnsweredSeats> answeredSeats = new HashMap<>();
  private final Set<MemberAddress> pendingTargets = new HashSet<>();
  private final Set<MemberAddress> finishedTargets = new HashSet<>();

  /** The serving leader that each observer has named in its last answer to a fetch. */
  private final Map<MemberAddress, MemberName> servingLeaders = new LinkedHashMap<>();

  private boolean awaitsAll;
  private boolean isFinished;

  /**
   * Creates an idle round.
   *
   * @param format that of the group
   * @param syncedWatermark null for a fetch
   * @param answers holds the earlier answers, and gets those of this round
   */
  ObserverRound(
      Topology topology,
      GossipHost host,
      GroupFormat format,
      @Nullable Watermark syncedWatermark,
      WatermarkTable answers,
      ObserverTimeout observerTimeout,
      Consumer<Answers> onFinished) {
    this.observerTimeout = observerTimeout;
    this.topology = topology;
    this.host = host;
    this.format = format;
    // An earlier release reads from one group, and a ballot may be about to remove an observer.
    this.mayOmitGroup = format.isAtLeast(GroupFormat.V7) && !topology.isLockedByBallot();
    this.syncedWatermark = syncedWatermark;
    this.answers = answers;
    this.onFinished = onFinished;
    this.group = topology.getOwnGroup();
    this.unconfiguredObserver = topology.findUnconfiguredObserver();
    this.observers = Observers.choose(topology.getObserverLayout(), group);
    this.countedObservers = observers.retainCreated(topology::isKnownToBeCreated);
  }

  /** Like {@link #askQuorum}, but also waits for the others: any may have the latest watermark. */
  void askAll(Duration timeout) {
    awaitsAll = true;
    askQuorum(timeout);
    host.schedule(
        timeout,
        () -> {
          awaitsAll = false;
          checkCompletion();
        });
  }

  /**
   * Runs {@code onFinished} in a later task, once a quorum has answered or after {@code timeout},
   * as the {@link ObserverTimeout} extends it.
   */
  void askQuorum(Duration timeout) {
    host.schedule(observerTimeout.extendTimeout(timeout), this::finishRound);
    askSilentObservers();
    host.schedule(Duration.ZERO, this::checkCompletion);
    host.schedule(RETRY_INTERVAL, this::retryUntilQuorum);
    host.schedule(RETRY_INTERVAL, this::askWitnessesForAddresses);
  }

  private void askSilentObservers() {
    for (GroupId observerGroup : observers.groups()) {
      for (MemberAddress target : listCandidates(observerGroup)) {
        if (!getSeats(observerGroup).hasAnswered(target.name()) && pendingTargets.add(target)) {
          host.connect(
              target.name(), target.address(), link -> sendRequest(observerGroup, target, link));
        }
      }
    }
  }

  private List<MemberAddress> listCandidates(GroupId observerGroup) {
    AnsweredSeats seats = getSeats(observerGroup);
    return Stream.concat(
            Stream.concat(streamKnownNames(observerGroup), seats.listHolders().stream())
                .distinct()
                .flatMap(this::streamAddresses),
            seats.listReportedPeers().stream()
                .filter(peer ->
                    topology
                        .getLayout()
                        .parseGroup(peer.name())
                        .equals(Optional.of(observerGroup))))
        .toList();
  }

  private Stream<MemberName> streamKnownNames(GroupId observerGroup) {
    return observers.listSeats().stream()
        .filter(seat -> seat.group().equals(observerGroup))
        .flatMap(seat -> topology.listSeatNames(seat).stream());
  }

  private Stream<MemberAddress> streamAddresses(MemberName name) {
    return topology.getCandidateAddresses(name).stream()
        .map(address -> new MemberAddress(name, address));
  }

  private AnsweredSeats getSeats(GroupId observerGroup) {
    return answeredSeats.computeIfAbsent(observerGroup, _ -> new AnsweredSeats());
  }

  private void retryUntilQuorum() {
    if (!isFinished && !hasQuorum()) {
      askSilentObservers();
      host.schedule(RETRY_INTERVAL, this::retryUntilQuorum);
    }
  }

  /**
   * A group without a leader publishes no addresses, and its witness may be all that has not moved.
   */
  private void askWitnessesForAddresses() {
    if (isFinished || hasQuorum()) {
      return;
    }
    for (GroupId observerGroup : observers.groups()) {
      topology.getLayout().getWitnesses(observerGroup).stream()
          .flatMap(this::streamAddresses)
          .forEach(witness ->
              host.connect(
                  witness.name(),
                  witness.address(),
                  link -> requestAddresses(observerGroup, link)));
    }
  }

  private void requestAddresses(GroupId observerGroup, @Nullable GossipLink link) {
    if (link != null && !isFinished) {
      links.add(link);
      Rendezvous.requestSeats(link, observerGroup, getSeats(observerGroup)::recordSeats);
    } else if (link != null) {
      link.close();
    }
  }

  private void sendRequest(GroupId targetGroup, MemberAddress target, @Nullable GossipLink link) {
    if (link == null) {
      servingLeaders.remove(target);
      finishRequest(target);
    } else if (isFinished) {
      link.close();
    } else {
      links.add(link);
      link.addCloseListener(() -> finishRequest(target));
      link.setReceiver(new AnswerReceiver(getSeats(targetGroup), target));
      if (link.getProtocol().isAtLeast(PeerProtocol.V5)) {
        link.send(new SeatRequest(targetGroup));
      }
      if (syncedWatermark == null) {
        link.send(new WatermarkRequest(group));
      } else if (link.getProtocol().isAtLeast(PeerProtocol.V4)) {
        link.send(new WatermarkSync(new GroupWatermark(group, syncedWatermark)));
      } else if (!format.isAtLeast(GroupFormat.V6)) {
        // Release 0.2.0 saves it within seconds, which is all that a group of its format had.
        link.send(new Watermarks(List.of(new GroupWatermark(group, syncedWatermark))));
        link.send(new WatermarkRequest(group));
      } else {
        link.close();
      }
    }
  }

  /** Takes the {@link Seats} of one observer, if its protocol has them, and then its watermarks. */
  private final class AnswerReceiver implements BiConsumer<GossipLink, GossipMessage> {
    private final AnsweredSeats seats;
    private final MemberAddress target;
    private VolumeState volumeState = VolumeState.OPEN;
    private @Nullable MemberName servingLeader;

    AnswerReceiver(AnsweredSeats seats, MemberAddress target) {
      this.seats = seats;
      this.target = target;
    }

    @Override
    public void accept(GossipLink link, GossipMessage message) {
      if (message instanceof Seats reported) {
        volumeState = reported.volumeState();
        seats.recordSeats(reported);
        return;
      }
      if (message instanceof ServingLeader serving) {
        servingLeader = serving.leader();
        return;
      }
      if (message instanceof Watermarks(var watermarks)) {
        answers.raiseAll(watermarks);
        if (!topology.getCandidateAddresses(target.name()).contains(target.address())) {
          topology.recordInboundPeer(target);
        }
        servingLeaders.remove(target);
        if (servingLeader != null) {
          servingLeaders.put(target, servingLeader);
        } else if (watermarks.stream().noneMatch(ObserverRound.this::competesWithSync)) {
          seats.recordAnswer(target.name(), volumeState);
        }
      }
      link.close();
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
    finishedTargets.add(target);
    host.schedule(Duration.ZERO, this::checkCompletion);
  }

  private boolean hasQuorum() {
    unconfiguredObserver = unconfiguredObserver.or(topology::findUnconfiguredObserver);
    if (unconfiguredObserver.isPresent() || !servingLeaders.isEmpty()) {
      return false;
    }
    // After a crash, the store may lack the ballot that lists the added groups.
    return syncedWatermark == null
        ? hasReadQuorum(countedObservers) || hasReadQuorum(observers)
        : countedObservers.isWriteQuorum(this::countVerifiedAnswers, mayOmitGroup);
  }

  private boolean hasReadQuorum(Observers candidates) {
    return candidates.hasSeatMajority(observerGroup ->
        Math.min(getSeats(observerGroup).countAnswers(), observers.groupSize()))
        && candidates.isReadQuorum(this::countVerifiedAnswers, format.isAtLeast(GroupFormat.V7));
  }

  private int countVerifiedAnswers(GroupId observerGroup) {
    return getSeats(observerGroup).countVerifiedAnswers();
  }

  private void checkCompletion() {
    if (hasQuorum() && (!awaitsAll || pendingTargets.isEmpty())) {
      finishRound();
    }
  }

  private void finishRound() {
    if (!isFinished) {
      isFinished = true;
      observerTimeout.recordResult(!hasQuorum() && !finishedTargets.containsAll(pendingTargets));
      links.forEach(GossipLink::close);
      onFinished.accept(
          new Answers(
              answers.listWatermarks(group),
              hasQuorum() ? List.of() : listSilentObservers(),
              servingLeaders.values().stream().findFirst().orElse(null)));
    }
  }

  private List<MemberName> listSilentObservers() {
    if (unconfiguredObserver.isPresent()) {
      return topology.getLayout().getMembers(unconfiguredObserver.get());
    }
    if (!servingLeaders.isEmpty()) {
      return servingLeaders.keySet().stream().map(MemberAddress::name).toList();
    }
    return countedObservers.groups().stream()
        .flatMap(observerGroup -> {
          AnsweredSeats seats = getSeats(observerGroup);
          return (seats.listHolders().isEmpty()
                  ? streamKnownNames(observerGroup)
                  : seats.listHolders().stream())
              .filter(name -> !seats.hasAnswered(name));
        })
        .distinct()
        .sorted()
        .toList();
  }
}
