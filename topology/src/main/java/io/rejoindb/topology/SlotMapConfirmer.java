package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.topology.GossipMessage.OwnershipAnswer;
import io.rejoindb.topology.GossipMessage.OwnershipRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that the slot map names every group that owns slots, from linearizable reads of leaders
 * that began after the request. A ballot lists a group in every log before it can get a slot, so
 * one leader's list has all possible owners. A listed group that the map omits must own no slot: it
 * says so, or the other groups together own all slots. No clock takes part in that argument.
 */
final class SlotMapConfirmer {
  /** Below 1 s, which is the timeout of ioredis for a slot map. */
  private static final Duration TIMEOUT = Duration.ofMillis(900);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
  private static final int FALLBACK_GROUPS_PER_RETRY = 3;

  /**
   * A request, for which only the answers to {@code firstSequence} and later rounds count.
   *
   * @param viewGroups the groups that must also answer themselves
   */
  private record Waiter(
      long firstSequence, Set<GroupId> viewGroups, Consumer<Boolean> onFinished) {}

  private final Topology topology;
  private final GossipHost host;
  private final Consumer<GroupView> viewReceiver;
  private final BiConsumer<OwnershipRequest, Consumer<OwnershipAnswer>> localResponder;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Map<GroupId, OwnershipAnswer> answers = new HashMap<>();
  private final Map<MemberAddress, GossipLink> links = new LinkedHashMap<>();
  private final Set<MemberAddress> dialedLeaders = new HashSet<>();
  private long sequence;
  private int fallbackOffset;
  private boolean isRoundScheduled;

  SlotMapConfirmer(
      Topology topology,
      GossipHost host,
      Consumer<GroupView> viewReceiver,
      BiConsumer<OwnershipRequest, Consumer<OwnershipAnswer>> localResponder) {
    this.topology = topology;
    this.host = host;
    this.viewReceiver = viewReceiver;
    this.localResponder = localResponder;
  }

  /** Passes the result to {@code onFinished} in a later task, within {@link #TIMEOUT}. */
  void confirmSlotMap(Set<GroupId> viewGroups, Consumer<Boolean> onFinished) {
    Waiter waiter = new Waiter(sequence + 1, viewGroups, onFinished);
    waiters.add(waiter);
    host.schedule(TIMEOUT, () -> expireWaiter(waiter));
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      host.schedule(Duration.ZERO, this::startRound);
    }
  }

  void close() {
    List.copyOf(waiters).forEach(this::expireWaiter);
    closeLinks(null);
  }

  /** The links are closed because one that lost its packets would stay silent for much longer. */
  private void expireWaiter(Waiter waiter) {
    if (waiters.remove(waiter)) {
      waiter.onFinished().accept(false);
      closeLinks(null);
    }
  }

  private void startRound() {
    isRoundScheduled = false;
    long roundSequence = ++sequence;
    askLeaders(
        Stream.concat(
            Stream.concat(Stream.of(topology.getOwnGroup()), streamOmittedGroups()),
            waiters.stream().flatMap(waiter -> waiter.viewGroups().stream())));
    host.schedule(RETRY_INTERVAL, () -> retryRound(roundSequence));
  }

  /** Without an answer, any leader's list will do. With one, an omitted group is silent. */
  private void retryRound(long roundSequence) {
    if (waiters.stream().noneMatch(waiter -> waiter.firstSequence() == roundSequence)) {
      return;
    }
    List<GroupId> groups = topology.getViews().stream().map(GroupView::group).toList();
    Set<GroupId> targets = new LinkedHashSet<>(List.of(topology.getOwnGroup()));
    if (listAnswers(roundSequence).isEmpty()) {
      for (int count = 0; count < Math.min(groups.size(), FALLBACK_GROUPS_PER_RETRY); count++) {
        fallbackOffset = (fallbackOffset + 1) % groups.size();
        targets.add(groups.get((topology.getOwnGroup().value() + fallbackOffset) % groups.size()));
      }
    } else {
      targets.addAll(groups);
    }
    askLeaders(targets.stream());
    host.schedule(RETRY_INTERVAL, () -> retryRound(roundSequence));
  }

  private Stream<GroupId> streamOmittedGroups() {
    Set<GroupId> owners = topology.getSlotMap().getOwners();
    return topology.listGroups().stream().filter(group -> !owners.contains(group));
  }

  private void askLeaders(Stream<GroupId> groups) {
    for (GroupId group : groups.distinct().toList()) {
      MemberAddress leader = topology.findLastLeader(group);
      if (leader == null) {
        continue;
      }
      GossipLink link = links.get(leader);
      if (leader.name().equals(topology.getSelf().name())) {
        localResponder.accept(new OwnershipRequest(sequence), this::receiveAnswer);
      } else if (link != null) {
        link.send(new OwnershipRequest(sequence));
      } else if (dialedLeaders.add(leader)) {
        host.connect(leader.name(), leader.address(), opened -> openLink(group, leader, opened));
      }
    }
  }

  private void openLink(GroupId group, MemberAddress leader, @Nullable GossipLink link) {
    dialedLeaders.remove(leader);
    if (link == null) {
      return;
    }
    if (waiters.isEmpty()) {
      link.close();
    } else if (link.getProtocol().isAtLeast(PeerProtocol.V4)) {
      links.put(leader, link);
      link.addCloseListener(() -> links.remove(leader, link));
      link.setReceiver((_, message) -> {
        if (message instanceof OwnershipAnswer answer) {
          receiveAnswer(answer);
        }
      });
      link.send(new OwnershipRequest(sequence));
    } else {
      // Release 0.2.0 cannot answer. While it runs there is no ballot, and so no move.
      link.close();
      receiveAnswer(new OwnershipAnswer(sequence, group, GroupList.EMPTY, List.of(), List.of()));
    }
  }

  private void receiveAnswer(OwnershipAnswer answer) {
    answer.views().forEach(viewReceiver);
    answers.merge(
        answer.group(),
        answer,
        (stored, received) -> stored.sequence() > received.sequence() ? stored : received);
    Map<Long, Boolean> resultsBySequence = new HashMap<>();
    Predicate<Waiter> isConfirmed =
        waiter ->
            resultsBySequence.computeIfAbsent(
                    waiter.firstSequence(), first -> isConfirmedBy(listAnswers(first)))
                && hasAllViews(waiter);
    List<Waiter> confirmedWaiters = waiters.stream().filter(isConfirmed).toList();
    waiters.removeIf(isConfirmed);
    confirmedWaiters.forEach(waiter -> waiter.onFinished().accept(true));
    if (waiters.isEmpty()) {
      answers.clear();
      closeLinks(topology.findLastLeader(topology.getOwnGroup()));
    }
  }

  private boolean hasAllViews(Waiter waiter) {
    return waiter.viewGroups().stream()
        .map(answers::get)
        .allMatch(answer -> answer != null && answer.sequence() >= waiter.firstSequence());
  }

  private List<OwnershipAnswer> listAnswers(long firstSequence) {
    return answers.values().stream().filter(answer -> answer.sequence() >= firstSequence).toList();
  }

  private boolean isConfirmedBy(List<OwnershipAnswer> freshAnswers) {
    Set<GroupId> owners = topology.getSlotMap().getOwners();
    Set<GroupId> emptyGroups = new HashSet<>();
    BitSet coveredSlots = new BitSet();
    for (OwnershipAnswer answer : freshAnswers) {
      if (answer.ownedRanges().isEmpty()) {
        emptyGroups.add(answer.group());
      } else if (owners.contains(answer.group())) {
        answer.ownedRanges().forEach(range -> coveredSlots.set(range.first(), range.last() + 1));
      }
    }
    return coveredSlots.cardinality() == ClusterLayout.SLOT_COUNT
        || freshAnswers.stream()
            .map(OwnershipAnswer::groups)
            .distinct()
            .anyMatch(groups ->
                groups.listGroups().stream()
                    .allMatch(group -> owners.contains(group) || emptyGroups.contains(group)));
  }

  private void closeLinks(@Nullable MemberAddress keptLeader) {
    for (MemberAddress leader : List.copyOf(links.keySet())) {
      GossipLink link = leader.equals(keptLeader) ? null : links.remove(leader);
      if (link != null) {
        link.close();
      }
    }
  }
}
