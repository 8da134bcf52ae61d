package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupChanges;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.MemberDirectory;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMap;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's belief about who owns each slot, who leads each group and where its members listen.
 * Any thread reads it; leaders and views are set on the core thread.
 */
public final class Topology {

  private final MemberAddress self;
  private final GroupId ownGroup;
  private final MemberDirectory configuredAddresses;

  private final Map<MemberName, Address> inboundAddresses = new ConcurrentHashMap<>();
  private final AtomicLong revision = new AtomicLong();
  private final List<Runnable> ownLeaderListeners = new CopyOnWriteArrayList<>();

  private final AtomicInteger learnedGroupIdLimit = new AtomicInteger();

  private volatile ClusterLayout layout;

  /** Grows beyond the layout when gossip tells of an added group. */
  private volatile AtomicReferenceArray<@Nullable GroupView> views;

  private volatile SlotOwnership ownership;
  private volatile List<SlotClaim> ownClaims = List.of();

  /** Null after a claim has changed. Written under this object's lock. */
  private volatile @Nullable SlotMap slotMap;

  private volatile @Nullable LeaderHint ownLeader;
  private volatile @Nullable LeaderHint lastOwnLeader;
  private volatile @Nullable LeaderHint coreLeader;
  private volatile Set<MemberAddress> verifiedLeaders = Set.of();
  private volatile @Nullable CachedConflicts cachedConflicts;
  private Term lastCoreTerm = Term.ZERO;

  private record CachedConflicts(long revision, AddressConflicts conflicts) {}

  /**
   * Creates a topology that knows no leader.
   *
   * @param configuredAddresses the address of a member until its group's leader publishes another
   */
  public Topology(
      ClusterLayout layout,
      MemberName name,
      Address advertisedAddress,
      MemberDirectory configuredAddresses) {
    this.layout = layout;
    this.self = new MemberAddress(name, advertisedAddress);
    this.ownGroup =
        layout
            .findGroup(name)
            .orElseThrow(() -> new IllegalArgumentException(name + " is not a data member"));
    this.configuredAddresses = configuredAddresses;
    this.ownership = SlotOwnership.createInitial(layout.getInitialSlots(ownGroup));
    this.views = new AtomicReferenceArray<>(layout.getGroupIdLimit());
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  /** Takes the current layout, after it or the configured addresses have changed. */
  public void refreshConfiguration(ClusterLayout newLayout) {
    layout = newLayout;
    revision.incrementAndGet();
  }

  /** Returns one more than the highest group id that the layout or gossip has named. */
  public int getGroupIdLimit() {
    return Math.max(learnedGroupIdLimit.get(), Math.max(layout.getGroupIdLimit(), views.length()));
  }

  /** Records that the group ids below {@code limit} were assigned. Any thread may call it. */
  public void raiseGroupIdLimit(int limit) {
    learnedGroupIdLimit.accumulateAndGet(Math.min(limit, ClusterLayout.SLOT_COUNT), Math::max);
  }

  /**
   * Returns the map of the latest views and this replica's own state. It does not accumulate
   * claims, because a forced recovery can take one back.
   */
  public SlotMap getSlotMap() {
    SlotMap current = slotMap;
    return current != null ? current : buildSlotMap();
  }

  private synchronized SlotMap buildSlotMap() {
    SlotMap current = slotMap;
    if (current == null) {
      List<SlotClaim> claims = new ArrayList<>(ownClaims);
      getViews().forEach(view -> claims.addAll(view.claims()));
      current = new SlotMap(layout, claims);
      if (claims.addAll(guessClaims(current))) {
        current = new SlotMap(layout, claims);
      }
      slotMap = current;
    }
    return current;
  }

  /**
   * After a cold restart, only its successors know who took the slots of a removed group. This
   * spreads them over the groups that have published no view and that {@code known} omits.
   */
  private List<SlotClaim> guessClaims(SlotMap known) {
    GroupList logged = ownership.ballotState().groups();
    int[] slots =
        logged.removedGroups().stream()
            .filter(group -> findView(group) == null)
            .flatMap(group -> known.getRanges(group).stream())
            .flatMapToInt(range -> IntStream.rangeClosed(range.first(), range.last()))
            .toArray();
    List<GroupId> successors =
        logged.listGroups().stream()
            .filter(group -> findView(group) == null && !known.getOwners().contains(group))
            .toList();
    return IntStream.range(0, successors.isEmpty() ? 0 : slots.length)
        .mapToObj(index ->
            new SlotClaim(
                new SlotRange(slots[index], slots[index]),
                successors.get(index * successors.size() / slots.length),
                SlotEpoch.fromLong(Long.MAX_VALUE)))
        .toList();
  }

  private synchronized void invalidateSlotMap() {
    slotMap = null;
    revision.incrementAndGet();
  }

  public List<SlotClaim> getOwnClaims() {
    return ownClaims;
  }

  /**
   * Returns whether {@code group} is an initial one, or a ballot in this replica's log lists it.
   */
  boolean isKnownToBeCreated(GroupId group) {
    return group.value() < layout.getDimensions().groupCount()
        || ownership.ballotState().groups().contains(group);
  }

  /** Returns the layout without the groups that the applied ballot has removed. */
  ClusterLayout getObserverLayout() {
    ClusterLayout current = layout;
    Set<GroupId> removedGroups = new HashSet<>(current.changes().removedGroups());
    ownership.ballotState().groups().removedGroups().stream()
        .filter(current::hasGroup)
        .forEach(removedGroups::add);
    return current.withChanges(new GroupChanges(current.changes().additionSizes(), removedGroups));
  }

  boolean isLockedByBallot() {
    return ownership.ballotState().isLocked();
  }

  /**
   * Returns a group that the log or gossip names and the layout lacks, if the layout has no
   * observer that still exists. No quorum of those would intersect one of the current layout.
   */
  public Optional<GroupId> findUnconfiguredObserver() {
    ClusterLayout current = layout;
    GroupList logged = ownership.ballotState().groups();
    return Math.max(getGroupIdLimit(), logged.idLimit()) > current.getGroupIdLimit()
            && Observers.choose(getObserverLayout(), ownGroup).groups().isEmpty()
        ? Optional.of(new GroupId(current.getGroupIdLimit()))
        : Optional.empty();
  }

  /** Returns a group that has had slots, although the applied ballot does not know it. */
  Optional<GroupId> findUnlistedOwner() {
    SlotOwnership applied = ownership;
    return getViews().stream()
        .filter(view -> applied.isOutdatedByOwner(view.group()) && !view.claims().isEmpty())
        .map(GroupView::group)
        .findFirst();
  }

  /** Takes the ownership that this replica has applied. Any thread may call it. */
  public synchronized void setOwnership(SlotOwnership applied) {
    boolean hasNewGroups = !applied.ballotState().groups().equals(ownership.ballotState().groups());
    ownership = applied;
    List<SlotClaim> claims =
        applied.assignments().stream()
            .filter(assignment ->
                assignment.epoch().isAfter(SlotEpoch.INITIAL) && !applied.needsConfirmation())
            .map(assignment ->
                new SlotClaim(
                    assignment.slots(),
                    Objects.requireNonNullElse(assignment.recipient(), ownGroup),
                    assignment.epoch()))
            .toList();
    if (hasNewGroups || !claims.equals(ownClaims)) {
      ownClaims = claims;
      invalidateSlotMap();
    }
  }

  /** Returns whether a request for {@code slot} is for this group's leader to decide. */
  public boolean acceptsSlot(int slot) {
    return ownership.acceptsSlot(slot) || getSlotMap().getOwner(slot).equals(ownGroup);
  }

  public boolean hasOwnedSlot(int slot) {
    return ownership.findAssignment(slot) != null;
  }

  public List<GroupId> listGroups() {
    return getGroups(getSlotMap());
  }

  /** Like {@link #listGroups}, but omits the groups that the applied ballot has removed. */
  public List<GroupId> listActiveGroups() {
    List<GroupId> removedGroups = ownership.ballotState().groups().removedGroups();
    return listGroups().stream().filter(group -> !removedGroups.contains(group)).toList();
  }

  /** Returns the views of {@link #listActiveGroups}. Nobody replaces that of a removed group. */
  public List<GroupView> listActiveViews() {
    return listActiveGroups().stream()
        .<@Nullable GroupView>map(this::findView)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Returns the groups that the layout or gossip names, in order. An owner of slots is listed even
   * if the layout has removed it: a client would otherwise omit its keys from a scan.
   */
  public List<GroupId> getGroups(SlotMap owners) {
    BitSet ids = new BitSet();
    ids.set(0, layout.getGroupIdLimit());
    getViews().forEach(view -> ids.set(view.group().value()));
    layout.changes().removedGroups().forEach(group -> ids.clear(group.value()));
    owners.getOwners().forEach(group -> ids.set(group.value()));
    ids.set(ownGroup.value());
    return ids.stream().mapToObj(GroupId::new).toList();
  }

  public MemberAddress getSelf() {
    return self;
  }

  public GroupId getOwnGroup() {
    return ownGroup;
  }

  /** Returns whether a view that a leader of this process's group published has arrived. */
  public boolean hasOwnGroupView() {
    return findView(getOwnGroup()) != null;
  }

  /**
   * Returns a number that grows whenever {@link #getMembers} or {@link #getSlotMap} may give
   * another result.
   */
  public long getRevision() {
    return revision.get();
  }

  /** Returns the serving leader of this replica's group, or null during an election or transfer. */
  public @Nullable LeaderHint findOwnLeader() {
    return ownLeader;
  }

  /** Records what the core knows about its group's serving leader. */
  public void setOwnLeader(@Nullable LeaderHint leader) {
    coreLeader = leader;
    if (leader != null) {
      lastCoreTerm = leader.term();
    }
    updateOwnLeader();
  }

  /** Runs {@code listener} on the core thread after each change of {@link #findOwnLeader}. */
  public void addOwnLeaderListener(Runnable listener) {
    ownLeaderListeners.add(listener);
  }

  /**
   * Returns the members of {@code group} whose address is known, the last known leader first. The
   * list is empty only if no address is known.
   */
  public List<MemberAddress> getMembers(GroupId group) {
    GroupView view = findView(group);
    MemberAddress leader = findLastLeader(group);
    List<MemberAddress> members = new ArrayList<>();
    if (leader != null) {
      members.add(leader);
    }
    for (MemberAddress member : view != null ? view.members() : getConfiguredMembers(group)) {
      if (leader == null || !member.name().equals(leader.name())) {
        members.add(member.name().equals(self.name()) ? self : member);
      }
    }
    if (group.equals(ownGroup) && members.stream().noneMatch(m -> m.name().equals(self.name()))) {
      members.add(self);
    }
    return members;
  }

  public AddressConflicts getAddressConflicts() {
    CachedConflicts cached = cachedConflicts;
    long currentRevision = getRevision();
    if (cached == null || cached.revision() != currentRevision) {
      cached = new CachedConflicts(currentRevision, new AddressConflicts(this));
      cachedConflicts = cached;
    }
    return cached.conflicts();
  }

  /** Returns whether the last {@link AddressVerifier} round has reached {@code leader}. */
  boolean isVerified(MemberAddress leader) {
    return verifiedLeaders.contains(leader);
  }

  void setVerifiedLeaders(Set<MemberAddress> leaders) {
    if (!leaders.equals(verifiedLeaders)) {
      verifiedLeaders = leaders;
      revision.incrementAndGet();
    }
  }

  /** Returns the names that {@code replace-member} is known to have added to any group. */
  public List<MemberName> listAddedMembers() {
    return layout.getGroups().stream().flatMap(this::streamAddedMembers).toList();
  }

  /** A view has its members in the order of their seats, so it also shows a reused initial name. */
  private Stream<MemberName> streamAddedMembers(GroupId group) {
    GroupView view = findView(group);
    if (view == null) {
      return configuredAddresses.listReplacementNames(group).stream();
    }
    return IntStream.range(0, view.members().size())
        .filter(
            index -> !view.members().get(index).name().equals(layout.getMemberName(group, index)))
        .mapToObj(index -> view.members().get(index).name());
  }

  /** Returns the term of the last known leader of {@code group}. */
  public Term getTerm(GroupId group) {
    GroupView view = findView(group);
    LeaderHint hint = group.equals(ownGroup) ? lastOwnLeader : null;
    return hint != null ? hint.term() : view != null ? view.term() : Term.ZERO;
  }

  public LostLeaders getLostLeaders(GroupId group) {
    GroupView view = findView(group);
    return view == null ? LostLeaders.NONE : view.lostLeaders();
  }

  /** Returns the address that the leader of its group has published for {@code name}. */
  public Optional<Address> findAddress(MemberName name) {
    return layout
        .parseGroup(name)
        .map(this::findView)
        .flatMap(view -> view.members().stream().filter(m -> m.name().equals(name)).findFirst())
        .map(MemberAddress::address);
  }

  /** Records the address of a replica that has dialed this one, or has answered at a new one. */
  void recordInboundPeer(MemberAddress peer) {
    inboundAddresses.put(peer.name(), peer.address());
  }

  List<MemberAddress> listInboundPeers(GroupId group) {
    return inboundAddresses.entrySet().stream()
        .filter(entry -> layout.parseGroup(entry.getKey()).equals(Optional.of(group)))
        .map(entry -> new MemberAddress(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Returns the distinct addresses of {@code name}: the published one, the configured one, and the
   * one at which it was last seen. A group without a leader publishes no change.
   */
  List<Address> getCandidateAddresses(MemberName name) {
    return Stream.of(
            findAddress(name),
            configuredAddresses.findAddress(name),
            Optional.ofNullable(inboundAddresses.get(name)))
        .flatMap(Optional::stream)
        .distinct()
        .toList();
  }

  /** Returns every address of every name that may hold {@code seat}. */
  List<MemberAddress> listSeatCandidates(Neighbors.Position seat) {
    return listSeatNames(seat).stream()
        .flatMap(name ->
            getCandidateAddresses(name).stream().map(address -> new MemberAddress(name, address)))
        .toList();
  }

  /** Returns the holder of {@code seat}. Without a view, any replacement in its group may be. */
  List<MemberName> listSeatNames(Neighbors.Position seat) {
    GroupId group = seat.group();
    GroupView view = findView(group);
    if (view != null && view.members().size() == layout.groupSize()) {
      return List.of(view.members().get(seat.seatIndex()).name());
    }
    List<MemberName> names = new ArrayList<>();
    names.add(layout.getMemberName(group, seat.seatIndex()));
    names.addAll(configuredAddresses.listReplacementNames(group));
    inboundAddresses.keySet().stream()
        .filter(name -> layout.parseGroup(name).equals(Optional.of(group)))
        .filter(name -> !layout.getMembers(group).contains(name))
        .sorted()
        .forEach(names::add);
    return names.stream().distinct().toList();
  }

  public @Nullable GroupView findView(GroupId group) {
    AtomicReferenceArray<@Nullable GroupView> current = views;
    return group.value() < current.length() ? current.get(group.value()) : null;
  }

  public List<GroupView> getViews() {
    return IntStream.range(0, views.length())
        .<@Nullable GroupView>mapToObj(views::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the view's id, or else 0, for each group below {@link #getGroupIdLimit}. */
  int[] getViewIds() {
    int[] viewIds = new int[getGroupIdLimit()];
    for (int index = 0; index < viewIds.length; index++) {
      GroupView view = findView(new GroupId(index));
      viewIds[index] = view == null ? 0 : view.id();
    }
    return viewIds;
  }

  /** Stores {@code view} if it is newer than the stored one, and returns whether it was. */
  public boolean mergeView(GroupView view) {
    GroupView current = findView(view.group());
    if (current != null && !view.isNewerThan(current)) {
      return false;
    }

    if (view.group().value() >= views.length()) {
      var grown = new AtomicReferenceArray<@Nullable GroupView>(view.group().value() + 1);
      getViews().forEach(known -> grown.set(known.group().value(), known));
      views = grown;
    }

    views.set(view.group().value(), view);
    boolean mayReplaceGuess =
        current == null && !ownership.ballotState().groups().removedGroups().isEmpty();
    if (mayReplaceGuess || !view.claims().equals(current == null ? List.of() : current.claims())) {
      invalidateSlotMap();
    }
    revision.incrementAndGet();
    if (view.group().equals(ownGroup)) {
      updateOwnLeader();
    }
    return true;
  }

  private void updateOwnLeader() {
    LeaderHint leader = coreLeader != null ? coreLeader : findPublishedLeader();
    if (Objects.equals(leader, ownLeader)) {
      return;
    }
    if (leader != null) {
      lastOwnLeader = leader;
      revision.incrementAndGet();
    }
    // Set last: a client that is redirected must find the new leader in the slot map.
    ownLeader = leader;
    ownLeaderListeners.forEach(Runnable::run);
  }

  /** Lets a refused or partitioned replica redirect to a leader that its core has not heard of. */
  private @Nullable LeaderHint findPublishedLeader() {
    GroupView view = findView(ownGroup);
    return view != null
            && view.term().isAfter(lastCoreTerm)
            && !view.leader().name().equals(self.name())
        ? new LeaderHint(view.leader().name(), view.leader().address(), view.term())
        : null;
  }

  @Nullable MemberAddress findLastLeader(GroupId group) {
    LeaderHint hint = group.equals(ownGroup) ? lastOwnLeader : null;
    if (hint != null) {
      return new MemberAddress(hint.name(), hint.address());
    }
    GroupView view = findView(group);
    return view != null ? view.leader() : null;
  }

  private List<MemberAddress> getConfiguredMembers(GroupId group) {
    return Stream.concat(
            layout.getMembers(group).stream(),
            configuredAddresses.listReplacementNames(group).stream())
        .flatMap(name ->
            configuredAddresses
                .findAddress(name)
                .map(address -> new MemberAddress(name, address))
                .stream())
        .toList();
  }
}
