package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the processes of one group answered in one round of status requests. */
public record GroupView(GroupId group, ClusterLayout layout, List<Observation> observations) {
  /** A process whose core for the group is running. */
  public record Responder(Observation observation, ReplicaStatus core) {
    public MemberName name() {
      return observation.name();
    }

    public Report report() {
      return core.report();
    }

    /** Returns -1 if the volume has no history. */
    public int getEpoch() {
      History history = report().history();
      return history == null ? -1 : history.epoch();
    }
  }

  /** Best log first, with ties broken by name as in a recovery. */
  private static final Comparator<Responder> BY_LOG =
      Comparator.comparingInt(Responder::getEpoch)
          .thenComparing(responder -> responder.report().lastPosition())
          .reversed()
          .thenComparing(Responder::name);

  /** Returns the running cores, the one with the most up-to-date log first. */
  public List<Responder> getResponders() {
    List<Responder> responders = new ArrayList<>();
    for (Observation observation : observations) {
      observation
          .findCore(group)
          .ifPresent(core -> responders.add(new Responder(observation, core)));
    }
    responders.sort(BY_LOG);
    return responders;
  }

  /** Returns the serving leader, unless a process of a later term or history answered as leader. */
  public Optional<Responder> findLeader() {
    return getResponders().stream()
        .filter(responder -> responder.report().has(Report.Flag.LEADING))
        .max(
            Comparator.comparingInt(Responder::getEpoch)
                .thenComparing(responder -> responder.report().term()))
        .filter(responder -> responder.core().serving());
  }

  /**
   * Returns an index that covers every write acknowledged before this round of requests. A deposed
   * leader may still report that it serves, so a majority of the data voters must be in its term.
   */
  public Optional<LogIndex> findConfirmedCommitIndex() {
    return findLeader()
        .filter(this::isConfirmedByMajority)
        .map(leader -> leader.core().commitPosition().index());
  }

  private boolean isConfirmedByMajority(Responder leader) {
    Membership membership = findMembership().orElseThrow();
    long confirmationCount =
        getResponders().stream()
            .filter(responder ->
                responder.report().kind() == MemberKind.DATA
                    && membership.isVoter(responder.name(), responder.report().generation())
                    && responder.report().term().equals(leader.report().term()))
            .count();
    return confirmationCount >= Quorum.getDataMajority(membership);
  }

  /** Returns the leader's membership, or else the one in the most up-to-date log. */
  public Optional<Membership> findMembership() {
    return Stream.concat(findLeader().stream(), getResponders().stream())
        .map(responder -> responder.core().membership())
        .filter(Objects::nonNull)
        .map(MembershipEntry::membership)
        .findFirst();
  }

  /** Returns the leader's ownership, else that of the best log, else the initial one. */
  public SlotOwnership getOwnership() {
    return Stream.concat(findLeader().stream(), getResponders().stream())
        .flatMap(responder ->
            Optional.ofNullable(responder.observation().status())
                .map(ProcessStatus::slots)
                .stream())
        .map(SlotsReport::ownership)
        .findFirst()
        .orElseGet(() -> SlotOwnership.createInitial(layout.getInitialSlots(group)));
  }

  /** Returns whether {@link #getOwnership} is from a data member that has the group's log. */
  boolean hasReportedOwnership() {
    return getResponders().stream()
        .anyMatch(responder ->
            responder.report().kind() == MemberKind.DATA
                && !responder.report().lastPosition().equals(LogPosition.ZERO));
  }

  /**
   * Returns the ownership of a leader that a majority confirms, and that has applied the entries of
   * all earlier leaders. Any other replica may report an ownership that has since changed.
   */
  public Optional<SlotOwnership> findCurrentOwnership() {
    return findLeader()
        .filter(this::isConfirmedByMajority)
        .map(leader -> leader.observation().status())
        .filter(status -> status.slots() == null || status.slots().isLeader())
        .map(status ->
            status.slots() == null
                ? SlotOwnership.createInitial(layout.getInitialSlots(group))
                : status.slots().ownership());
  }

  /** Returns the seats of the membership, or vacant seats from the layout if none is known. */
  public List<Seat> getSeats() {
    return findMembership()
        .map(Membership::seats)
        .orElseGet(() ->
            Stream.concat(
                    listPresumedMembers().stream()
                        .map(name -> Seat.createAbsent(name, MemberKind.DATA)),
                    layout.getWitnesses(group).stream()
                        .map(name -> Seat.createAbsent(name, MemberKind.WITNESS)))
                .toList());
  }

  /**
   * Returns the initial members. Those that the address file has dropped count as replaced by the
   * other names that it lists or that answer, as far as there are any.
   */
  private List<MemberName> listPresumedMembers() {
    List<MemberName> initialNames = layout.getMembers(group);
    Iterator<MemberName> successors =
        observations.stream()
            .map(Observation::name)
            .filter(name -> layout.parseGroup(name).isPresent() && !initialNames.contains(name))
            .distinct()
            .iterator();
    List<MemberName> names = new ArrayList<>();
    for (MemberName name : initialNames) {
      names.add(
          getObservation(name).address() == null && successors.hasNext()
              ? successors.next()
              : name);
    }
    return names;
  }

  /** Returns whether the membership, the layout or the address file has {@code name}. */
  public boolean containsName(MemberName name) {
    return Stream.concat(
            getSeats().stream().map(Seat::name), observations.stream().map(Observation::name))
        .anyMatch(name::equals);
  }

  public Observation getObservation(MemberName name) {
    return observations.stream()
        .filter(observation -> observation.name().equals(name))
        .findFirst()
        .orElseGet(() -> Observation.ofUnknownAddress(name));
  }

  /** Returns the members whose processes report a full disk. */
  List<MemberName> listFullDisks() {
    return getSeats().stream()
        .map(Seat::name)
        .filter(name -> getObservation(name).isDiskFull())
        .toList();
  }

  /** Like {@link #listFullDisks}, with the members that were asked and did not answer in time. */
  List<MemberName> listPossiblyFullDisks() {
    return getSeats().stream()
        .map(Seat::name)
        .filter(name -> getObservation(name).isDiskFull() || getObservation(name).isUnanswered())
        .toList();
  }

  /** Returns the process that has the seat's generation, if it answered. */
  public Optional<Responder> findProcess(Seat seat) {
    return getResponders().stream()
        .filter(responder ->
            responder.name().equals(seat.name()) && seat.isHeldBy(responder.report().generation()))
        .findFirst();
  }

  /**
   * Returns whether {@code observation} is of a process that runs on its own or an empty volume.
   */
  public boolean showsOwnVolume(Observation observation) {
    return observation
        .findCore(group)
        .filter(core -> core.report().volumeUse() == VolumeUse.OWN)
        .isPresent();
  }

  /** Returns the data members whose volumes no answer shows, and which may therefore be intact. */
  public List<MemberName> listUnseenMembers() {
    return streamPossibleLogHolders()
        .filter(observation -> !showsOwnVolume(observation))
        .map(Observation::name)
        .toList();
  }

  /** Includes names outside the membership, which may be older than a {@code replace-member}. */
  public Stream<Observation> streamPossibleLogHolders() {
    return Stream.concat(
            findDataObservations(_ -> true).stream(),
            observations.stream()
                .filter(observation ->
                    observation.address() != null
                        || !layout.getMembers(group).contains(observation.name())))
        .distinct()
        .filter(observation -> !layout.isWitness(observation.name()));
  }

  /** Returns the observations of the data members that satisfy {@code condition}. */
  public List<Observation> findDataObservations(Predicate<Observation> condition) {
    return getSeats().stream()
        .filter(seat -> !seat.isWitness())
        .map(seat -> getObservation(seat.name()))
        .filter(condition)
        .toList();
  }

  /**
   * Adds what was found at a name's other address. It replaces a failure. A process at the
   * configured address is the scheduler's latest, so it remains the name's observation, and its
   * core remains the only one that counts unless it has refused its volume, or the other one
   * serves.
   */
  public GroupView withObservation(Observation additional) {
    Observation configured = getObservation(additional.name());
    boolean isServing = additional.findCore(group).filter(ReplicaStatus::serving).isPresent();
    if (additional.status() == null || (showsOwnVolume(configured) && !isServing)) {
      return this;
    }
    List<Observation> combined = new ArrayList<>(observations);
    if (configured.status() == null) {
      combined.remove(configured);
    }
    combined.add(additional);
    return new GroupView(group, layout, List.copyOf(combined));
  }
}
