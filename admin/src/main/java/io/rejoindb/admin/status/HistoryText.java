package io.rejoindb.admin.status;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Describes every history of a group. One member's obstacle names only those that it lacks. */
final class HistoryText {
  private HistoryText() {}

  static String describeHistories(List<GroupView.Responder> responders) {
    Map<History, List<GroupView.Responder>> holders =
        responders.stream()
            .filter(responder -> responder.report().history() != null)
            .collect(
                Collectors.groupingBy(
                    responder -> Objects.requireNonNull(responder.report().history()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return holders.entrySet().stream()
        .map(entry -> describeHistory(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining("; "));
  }

  private static String describeHistory(History history, List<GroupView.Responder> holders) {
    LogPosition lastPosition =
        holders.stream()
            .map(holder -> holder.report().lastPosition())
            .max(Comparator.naturalOrder())
            .orElseThrow();
    return "epoch %d with a log up to index %s on %s"
        .formatted(
            history.epoch(),
            lastPosition.index(),
            holders.stream()
                .map(holder -> holder.name().value())
                .collect(Collectors.joining(", ")));
  }
}
