package io.rejoindb.admin.operation;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The steps of {@code force-recover} that give a group without any log a base log. */
record GroupRebuild(AdminClient client, GroupId group, RebuildSource source) {
  /** Throws unless the log of {@code holder} has the state of the source, as a base log does. */
  void refuseOtherLog(GroupView.Responder holder) {
    History history = requireNonNull(holder.report().history());
    if (!history.isRebuilt() || !holder.core().appliedIndex().equals(source.getIndex())) {
      throw new AdminException(
          "group %s is not rebuilt, because %s has %s up to index %s; run force-recover without --empty and --from-backup to continue from that log, or start %2$s on an empty volume"
              .formatted(
                  group,
                  holder.name(),
                  history.isRebuildBase() ? "the log of another, interrupted rebuild" : "a log",
                  holder.report().lastPosition().index()));
    }
  }

  /** Asks one member for the base log, and returns what remains to be waited for. */
  String requestBaseLog(GroupView view, Set<MemberName> lostMembers) {
    List<GroupView.Responder> running =
        view.getResponders().stream()
            .filter(responder -> responder.report().kind() == MemberKind.DATA)
            .filter(responder -> responder.report().representsMember())
            .sorted(Comparator.comparing(GroupView.Responder::name))
            .toList();
    List<MemberName> runningNames =
        running.stream().map(GroupView.Responder::name).distinct().toList();
    int groupSize = view.layout().groupSize();
    if (runningNames.size() > groupSize) {
      throw new AdminException(
          "group %s has %d seats, but %s run; stop those that are not to be members"
              .formatted(group, groupSize, StatusText.formatNames(runningNames)));
    }
    if (runningNames.size() <= groupSize / 2) {
      return "a majority of the members of group %s to run on empty volumes".formatted(group);
    }
    // A member that an interrupted command has given a history would not count for another's.
    GroupView.Responder recipient =
        running.stream()
            .min(
                Comparator.comparing(
                        (GroupView.Responder responder) -> lostMembers.contains(responder.name()))
                    .thenComparing(responder -> responder.report().history() == null))
            .orElseThrow();
    boolean hasImage = source.getIndex().isAfter(LogIndex.ZERO);
    if (hasImage) {
      source.offerImage(
          recipient.name(),
          requireNonNull(recipient.observation().address()),
          () -> fetchHistoryId(recipient));
    }
    List<MemberName> members =
        Stream.concat(
                runningNames.stream(),
                view.getSeats().stream().filter(seat -> !seat.isWitness()).map(Seat::name))
            .distinct()
            .limit(groupSize)
            .sorted()
            .toList();
    var action =
        new AdminAction.CreateBaseLog(
            members, view.layout().getWitnesses(group), source.getHighestEpoch(), hasImage);
    return "%s to create a log: %s"
        .formatted(recipient.name(), client.send(recipient.observation(), group, action).detail());
  }

  private HistoryId fetchHistoryId(GroupView.Responder member) {
    return client
        .getGateway()
        .observe(member.name(), requireNonNull(member.observation().address()))
        .findCore(group)
        .map(core -> core.report().history())
        .orElseThrow(() -> new AdminException(member.name() + " reports no history"))
        .id();
  }
}
