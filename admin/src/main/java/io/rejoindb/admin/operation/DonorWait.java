package io.rejoindb.admin.operation;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.VolumeOffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Tracks the members of other groups to which a volume of the recovered group may be attached. One
 * that was seen in that state is still awaited while it restarts.
 */
final class DonorWait {
  private static final Set<ProcessStatus.State> STARTING_STATES =
      Set.of(
          ProcessStatus.State.STARTING,
          ProcessStatus.State.WAITING_FOR_LOCK,
          ProcessStatus.State.WAITING_FOR_PORT);

  private final GroupId group;
  private final Set<MemberName> lostMembers;
  private final Set<MemberName> possibleDonors = new HashSet<>();

  DonorWait(GroupId group, Set<MemberName> lostMembers) {
    this.group = group;
    this.lostMembers = lostMembers;
  }

  /** Records one round of answers, and returns the wait that results from it. */
  Optional<String> findAwaitedDonors(List<GroupView> otherGroups) {
    List<MemberName> awaited =
        otherGroups.stream()
            .flatMap(view ->
                view.streamPossibleLogHolders()
                    .filter(observation -> recordObservation(view, observation)))
            .map(Observation::name)
            .filter(name -> !lostMembers.contains(name))
            .toList();
    return awaited.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s to show the attached volume, which may be one of group %s; pass --lost-member for a member that has none"
                .formatted(StatusText.formatNames(awaited), group));
  }

  /** Returns whether the member of {@code observation} is awaited. */
  private boolean recordObservation(GroupView view, Observation observation) {
    ProcessStatus status = observation.status();
    if (status == null || status.state() == ProcessStatus.State.STOPPING) {
      return possibleDonors.contains(observation.name());
    }
    List<VolumeOffer> offers =
        status.cores().stream()
            .map(core -> core.status().report().offer())
            .filter(Objects::nonNull)
            .filter(offer -> view.layout().parseGroup(offer.owner()).equals(Optional.of(group)))
            .toList();
    boolean isStarting =
        STARTING_STATES.contains(status.state()) && !view.showsOwnVolume(observation);
    if (isStarting || !offers.isEmpty()) {
      possibleDonors.add(observation.name());
    } else {
      possibleDonors.remove(observation.name());
    }
    return isStarting || offers.stream().anyMatch(offer -> !offer.verified());
  }
}
