package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reports of all other groups, in rounds, until two rounds agree about some slots. A
 * single round could ask a target before a move and its source after it.
 */
final class GroupSurvey {
  private static final int MAX_REQUEST_COUNT = 32;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final MoveContext context;
  private final SlotSet slots;
  private final Collection<GroupId> lostGroups;
  private final Consumer<List<MoveReply.Report>> onFinished;
  private final ArrayDeque<GroupId> unaskedGroups = new ArrayDeque<>();
  private final Set<GroupId> silentGroups = new TreeSet<>();
  private final List<MoveReply.Report> reports = new ArrayList<>();
  private @Nullable Map<GroupId, List<SlotAssignment>> previousAssignments;
  private boolean isCancelled;

  GroupSurvey(
      MoveContext context,
      SlotSet slots,
      Collection<GroupId> lostGroups,
      Consumer<List<MoveReply.Report>> onFinished) {
    this.context = context;
    this.slots = slots;
    this.lostGroups = lostGroups;
    this.onFinished = onFinished;
  }

  /** Returns the groups that have not answered in this round. */
  List<GroupId> listSilentGroups() {
    return List.copyOf(silentGroups);
  }

  void cancel() {
    isCancelled = true;
  }

  void startRound() {
    reports.clear();
    silentGroups.addAll(context.port.listGroups());
    silentGroups.removeAll(lostGroups);
    silentGroups.remove(context.group);
    unaskedGroups.addAll(silentGroups);
    if (silentGroups.isEmpty()) {
      onFinished.accept(List.of());
    }
    for (int count = 0; count < MAX_REQUEST_COUNT && !unaskedGroups.isEmpty(); count++) {
      askNextGroup();
    }
  }

  private void askNextGroup() {
    GroupId group = unaskedGroups.poll();
    if (group != null && !isCancelled) {
      context.sendRequest(
          group,
          new MoveRequest.Survey(context.createReport()),
          reply -> handleReply(group, reply));
    }
  }

  private void handleReply(GroupId group, MoveReply reply) {
    if (!(reply instanceof MoveReply.Report report)) {
      context.writer.scheduleTask(
          RETRY_DELAY_NANOS,
          () -> {
            unaskedGroups.add(group);
            askNextGroup();
          });
      return;
    }
    reports.add(report);
    silentGroups.remove(group);
    askNextGroup();
    if (silentGroups.isEmpty() && !isCancelled) {
      finishRound();
    }
  }

  private void finishRound() {
    Map<GroupId, List<SlotAssignment>> assignments = new TreeMap<>();
    for (MoveReply.Report report : reports) {
      assignments.put(
          report.group(),
          report.ownership().assignments().stream()
              .filter(assignment -> slots.intersects(new SlotSet(List.of(assignment.slots()))))
              .toList());
    }
    if (assignments.equals(previousAssignments)) {
      onFinished.accept(List.copyOf(reports));
    } else {
      previousAssignments = assignments;
      startRound();
    }
  }
}
