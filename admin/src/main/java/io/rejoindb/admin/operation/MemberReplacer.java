package io.rejoindb.admin.operation;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** {@code replace-member}: gives a data member's seat to a running process with another name. */
public final class MemberReplacer {
  private final AdminClient client;

  public MemberReplacer(AdminClient client) {
    this.client = client;
  }

  /** Replaces {@code oldName} by {@code newName}, and waits until that is a proven voter. */
  public void replaceMember(MemberName oldName, MemberName newName, Poller poller) {
    GroupId group = client.getGroupOf(oldName);
    if (oldName.equals(newName) || !group.equals(client.getGroupOf(newName))) {
      throw new AdminException(
          "the new name must be another name of group " + group + ", but is " + newName);
    }
    for (boolean hadOldSeat = false; ; ) {
      GroupView view = client.observeGroup(group, List.of(oldName, newName));
      GroupStatus status = GroupAnalysis.analyze(view);
      boolean hasOldSeat = status.findMember(oldName).isPresent();
      boolean hasNewSeat = status.findMember(newName).isPresent();
      if (!status.hasLeader()) {
        poller.waitFor("a leader. " + StatusText.formatProblem(status) + " " + status.advice());
      } else if (hasOldSeat == hasNewSeat) {
        throw new AdminException(
            hasNewSeat ? newName + " is a member already" : oldName + " is not a member");
      } else if (hasOldSeat) {
        hadOldSeat = true;
        poller.waitFor(requestReplacement(view, oldName, newName, poller));
      } else if (!hadOldSeat
          && !mayHaveReplaced(view, oldName, newName)
          && !hasLoggedReplacement(view, oldName, newName)) {
        throw new AdminException(
            "%s is not a member, and %s is a member already, but nothing shows that it has replaced %1$s"
                .formatted(oldName, newName));
      } else if (status.isProvenVoter(newName)) {
        return;
      } else {
        poller.waitFor(
            newName + " to become a voter. " + status.findMember(newName).orElseThrow().reason());
      }
    }
  }

  /**
   * Returns whether an earlier run may have given the seat of {@code oldName} to {@code newName}. A
   * membership keeps the order of its seats, but not their former names.
   */
  private static boolean mayHaveReplaced(GroupView view, MemberName oldName, MemberName newName) {
    // A process on an empty volume waits for a seat, so the names are probably swapped.
    if (view.getObservation(oldName)
        .findCore(view.group())
        .filter(core -> core.report().history() == null)
        .isPresent()) {
      return false;
    }
    List<MemberName> initialNames = view.layout().getMembers(view.group());
    int seatIndex =
        view.getSeats().stream()
            .filter(seat -> !seat.isWitness())
            .map(Seat::name)
            .toList()
            .indexOf(newName);
    return initialNames.contains(oldName)
        ? initialNames.indexOf(oldName) == seatIndex
        : initialNames.indexOf(newName) != seatIndex
            && view.getObservation(oldName).address() != null;
  }

  /** Returns whether the leader of that time still has the replacement among its recent events. */
  private boolean hasLoggedReplacement(GroupView view, MemberName oldName, MemberName newName) {
    return view.findDataObservations(observation -> observation.status() != null).stream()
        .flatMap(process ->
            client
                .getGateway()
                .fetchEvents(process.name(), requireNonNull(process.address()))
                .stream())
        .anyMatch(event ->
            event.kind().equals(ReplicaEvent.Kind.MEMBER_REPLACED.name())
                && event.member().equals(oldName)
                && event
                    .detail()
                    .endsWith("becomes " + Seat.createAbsent(newName, MemberKind.DATA)));
  }

  /**
   * Returns the remaining members that, on a rolled-back volume, would let {@code oldName} complete
   * a recovery. Other groups prevent that with their watermarks.
   */
  private static List<MemberName> listMembersWithoutSuccessor(
      GroupView view, MemberName oldName, MemberName newName) {
    if (view.layout().getGroups().size() > 1 || newName.equals(oldName)) {
      return List.of();
    }
    return view
        .findDataObservations(observation ->
            !observation.name().equals(oldName)
                && observation
                    .findCore(view.group())
                    .filter(core -> !core.report().addedMembers().contains(newName))
                    .isPresent())
        .stream()
        .map(Observation::name)
        .toList();
  }

  /** Returns what must be waited for before the leader is asked to replace {@code oldName}. */
  public static Optional<String> findObstacle(
      GroupView view, MemberName oldName, MemberName newName) {
    if (!view.showsOwnVolume(view.getObservation(newName))) {
      return Optional.of(newName + " to run on an empty volume; give it an address and start it");
    }
    List<MemberName> unawareMembers = listMembersWithoutSuccessor(view, oldName, newName);
    if (!unawareMembers.isEmpty()) {
      return Optional.of(
          "the address files of %s to list %s; in a cluster of one group, only those show a recovery that %s is retired"
              .formatted(StatusText.formatNames(unawareMembers), newName, oldName));
    }
    StopSafety safety = StopSafety.evaluateGroups(List.of(view), Set.of(oldName));
    return safety.safe()
        ? Optional.empty()
        : Optional.of("a safe moment to remove " + oldName + ": " + safety.reason());
  }

  /** Takes the next step if it is safe, and returns what remains to be waited for. */
  private String requestReplacement(
      GroupView view, MemberName oldName, MemberName newName, Poller poller) {
    Optional<String> obstacle = findObstacle(view, oldName, newName);
    if (obstacle.isPresent()) {
      return obstacle.get();
    }
    GroupView.Responder leader = view.findLeader().orElseThrow();
    if (leader.name().equals(oldName)) {
      new LeaderMover(client).moveLeader(view.group(), name -> !name.equals(oldName), poller);
      return "the new leader";
    }
    var action = new AdminAction.ReplaceMember(oldName, newName);
    return "the leader to replace "
        + oldName
        + ": "
        + client.send(leader.observation(), view.group(), action).detail();
  }
}
