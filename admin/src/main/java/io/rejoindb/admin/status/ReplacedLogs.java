package io.rejoindb.admin.status;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Report;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The logs that members have kept, because no ballot has confirmed the history that replaces them.
 */
public final class ReplacedLogs {
  /** Names the command that undoes the replacement of a member's data. */
  static final String RESTORE_ADVICE =
      "To get back the data that a member set aside for a force-recover, stop it and run: rejoindb restore-set-aside --volume DIRECTORY";

  private ReplacedLogs() {}

  /** Returns the data members with such a log, if the group has an unconfirmed leader. */
  public static List<GroupView.Responder> listHolders(GroupView view) {
    History forced = view.findLeader().map(leader -> leader.report().history()).orElse(null);
    if (forced == null || !view.getOwnership().needsConfirmation()) {
      return List.of();
    }
    return view.getResponders().stream()
        .filter(responder -> {
          Report report = responder.report();
          History history = report.history();
          return report.kind() == MemberKind.DATA
              && history != null
              && forced.isSuccessorOf(history)
              && !history.isRebuildBase()
              && report.lastPosition().isAfter(LogPosition.ZERO);
        })
        .toList();
  }

  public static String describeHolders(List<GroupView.Responder> holders) {
    return "Its forced history has never served, and may lack writes of the replaced one: %s."
        .formatted(HistoryText.describeHistories(holders));
  }

  public static String createAdvice(GroupView view, List<GroupView.Responder> holders) {
    String command =
        "rejoindb force-recover --config CONFIG --group %s --accept-data-loss"
            .formatted(view.group());
    return "To continue from those logs, stop the other members, start each on its original volume or else an empty one, and run status again. To give them up: %s%s"
        .formatted(
            command,
            holders.stream()
                .map(holder -> " --lost-member " + holder.name())
                .collect(Collectors.joining()));
  }
}
