package io.rejoindb.admin.operation;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.VolumeOffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the members of other groups to which a volume of the recovered group may be attached: those
 * that do not show another volume.
 */
final class DonorWait {
  private static final Set<ProcessStatus.State> STARTING_STATES =
      Set.of(
          ProcessStatus.State.STARTING,
          ProcessStatus.State.WAITING_FOR_LOCK,
          ProcessStatus.State.WAITING_FOR_PORT);

  private final GroupId group;
  private final Set<MemberName> lostMembers;

  DonorWait(GroupId group, Set<MemberName> lostMembers) {
    this.group = group;
    this.lostMembers = lostMembers;
  }

  /** Returns the wait that results from one round of answers. */
  Optional<String> findAwaitedDonors(List<GroupView> otherGroups) {
    List<MemberName> awaited =
        otherGroups.stream()
            .flatMap(view ->
                view.streamPossibleLogHolders().filter(observation -> isAwaited(view, observation)))
            .map(Observation::name)
            .filter(name -> !lostMembers.contains(name))
            .toList();
    return awaited.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s to show the attached volume, which may be one of group %s; start it, or pass --group %2$s and --lost-member if it has no such volume"
                .formatted(StatusText.formatNames(awaited), group));
  }

  /**
   * Returns the wait for a process in {@code views} that refuses its volume and offers it to no
   * group. The volume may be a corrupt one of the recovered group, which only its owner can
   * restore.
   */
  Optional<String> findUnofferedVolume(List<GroupView> views) {
    return views.stream()
        .flatMap(view ->
            view.observations().stream()
                .map(Observation::status)
                .filter(Objects::nonNull)
                .filter(this::hasUnofferedVolume)
                .map(status -> describeUnofferedVolume(view, status)))
        .findFirst();
  }

  private boolean hasUnofferedVolume(ProcessStatus status) {
    return status.state() == ProcessStatus.State.REFUSED
        && !lostMembers.contains(status.name())
        && streamOffers(status).findAny().isEmpty();
  }

  private String describeUnofferedVolume(GroupView view, ProcessStatus status) {
    return "the volume that %s refuses and does not offer (%s), which may have the best log of group %s; start its owner on it, or %s to recover without it"
        .formatted(
            status.name(),
            status.detail(),
            group,
            view.layout().isWitness(status.name())
                ? "stop " + status.name()
                : "pass --group %s --lost-member %s".formatted(group, status.name()));
  }

  private static Stream<VolumeOffer> streamOffers(ProcessStatus status) {
    return status.cores().stream()
        .map(core -> core.status().report().offer())
        .filter(Objects::nonNull);
  }

  private boolean isAwaited(GroupView view, Observation observation) {
    ProcessStatus status = observation.status();
    if (status == null || status.state() == ProcessStatus.State.STOPPING) {
      return true;
    }
    List<VolumeOffer> offers =
        streamOffers(status)
            .filter(offer -> view.layout().parseGroup(offer.owner()).equals(Optional.of(group)))
            .toList();
    boolean isStarting =
        STARTING_STATES.contains(status.state()) && !view.showsOwnVolume(observation);
    return isStarting || offers.stream().anyMatch(offer -> !offer.verified());
  }
}
