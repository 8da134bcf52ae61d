package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reports of all other groups, in rounds, until two rounds agree about some slots. A
 * single round could ask a target before a move and its source after it.
 *
 * <p>It asks every group that any source names, and uses every answer. It stops waiting for a lost
 * or removed group only if that has never answered.
 */
final class GroupSurvey {
  private static final int MAX_REQUEST_COUNT = 32;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A lost or removed group is skipped after this many failed requests, or after the timeout. */
  private static final int MAX_FAILURE_COUNT = 6;

  private static final long SKIP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final MoveContext context;
  private final SlotSet slots;
  private final Predicate<GroupId> isLost;
  private final Consumer<List<MoveReply.Report>> onFinished;
  private final ArrayDeque<GroupId> unaskedGroups = new ArrayDeque<>();
  private final Set<GroupId> silentGroups = new TreeSet<>();
  private final Set<GroupId> answeredGroups = new TreeSet<>();
  private final Set<GroupId> skippedGroups = new TreeSet<>();
  private final Map<GroupId, Integer> failureCounts = new TreeMap<>();
  private final List<MoveReply.Report> reports = new ArrayList<>();
  private @Nullable Map<GroupId, List<SlotAssignment>> previousAssignments;
  private int groupIdLimit;
  private boolean isCancelled;

  GroupSurvey(
      MoveContext context,
      SlotSet slots,
      Predicate<GroupId> isLost,
      Consumer<List<MoveReply.Report>> onFinished) {
    this.context = context;
    this.slots = slots;
    this.isLost = isLost;
    this.onFinished = onFinished;
    includeNamedGroups(context.getCommittedOwnership());
  }

  /** Names the groups that must answer, and have not in this round. */
  String describeSilence() {
    List<GroupId> groups = silentGroups.stream().filter(group -> !maySkip(group)).toList();
    return groups.isEmpty()
        ? "the other groups have not answered in time; run again"
        : "no leader of groups %s answered".formatted(groups);
  }

  boolean hasSkipped(GroupId group) {
    return skippedGroups.contains(group);
  }

  boolean hasSkippedLostGroup() {
    return skippedGroups.stream().anyMatch(isLost);
  }

  void cancel() {
    isCancelled = true;
  }

  /** Starts the first round. Unless the survey ends in time, {@code onTimeout} gets the reason. */
  void start(long timeoutNanos, Consumer<String> onTimeout) {
    startRound();
    context.writer.scheduleTask(
        timeoutNanos,
        () -> {
          if (!silentGroups.isEmpty()) {
            cancel();
            onTimeout.accept(describeSilence());
          }
        });
  }

  void startRound() {
    reports.clear();
    silentGroups.addAll(listOtherGroups());
    unaskedGroups.addAll(silentGroups);
    if (silentGroups.isEmpty()) {
      onFinished.accept(List.of());
    }
    for (int count = 0; count < MAX_REQUEST_COUNT && !unaskedGroups.isEmpty(); count++) {
      askNextGroup();
    }
  }

  /** Group ids have no gaps, so the highest id proves that all lower ones were assigned. */
  private List<GroupId> listOtherGroups() {
    return IntStream.range(0, Math.max(groupIdLimit, context.getGroupIdLimit()))
        .mapToObj(GroupId::new)
        .filter(group -> !group.equals(context.group) && !hasSkipped(group))
        .toList();
  }

  private void includeNamedGroups(SlotOwnership ownership) {
    Stream.concat(
            ownership.assignments().stream()
                .flatMap(assignment -> Stream.ofNullable(assignment.recipient())),
            ownership.moves().stream().map(SlotMove::peer))
        .forEach(group -> groupIdLimit = Math.max(groupIdLimit, group.value() + 1));
  }

  private boolean maySkip(GroupId group) {
    return !answeredGroups.contains(group) && (isLost.test(group) || context.port.isRemoved(group));
  }

  private void askNextGroup() {
    GroupId group = unaskedGroups.poll();
    if (group == null || isCancelled) {
      return;
    }
    if (hasSkipped(group)) {
      askNextGroup();
      return;
    }
    if (maySkip(group) && !failureCounts.containsKey(group)) {
      context.writer.scheduleTask(SKIP_TIMEOUT_NANOS, () -> skipGroup(group));
    }
    context.sendRequest(group, context.createSurvey(), reply -> handleReply(group, reply));
  }

  private void handleReply(GroupId group, MoveReply reply) {
    if (hasSkipped(group)) {
      return;
    }
    if (reply instanceof MoveReply.Report report) {
      reports.add(report);
      answeredGroups.add(group);
      includeNamedGroups(report.ownership());
      endWait(group);
    } else if (failureCounts.merge(group, 1, Integer::sum) >= MAX_FAILURE_COUNT && maySkip(group)) {
      skipGroup(group);
    } else {
      context.writer.scheduleTask(
          RETRY_DELAY_NANOS,
          () -> {
            unaskedGroups.add(group);
            askNextGroup();
          });
    }
  }

  private void skipGroup(GroupId group) {
    if (maySkip(group) && skippedGroups.add(group)) {
      endWait(group);
    }
  }

  private void endWait(GroupId group) {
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
    if (assignments.equals(previousAssignments)
        && assignments.keySet().containsAll(listOtherGroups())) {
      onFinished.accept(List.copyOf(reports));
    } else {
      previousAssignments = assignments;
      startRound();
    }
  }
}
