package io.rejoindb.server.lifecycle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.node.NodeState.Phase;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The groups in which another process of this witness, its duplicate, has been admitted. Each group
 * admits the two in its own order, so both may be superseded in some groups only. One then exits,
 * and the other rejoins the groups that it lost.
 */
final class SupersededGroups {
  private static final long CHECK_INTERVAL_MILLIS = 500;

  /**
   * A state must last this many checks, which lets the duplicates connect and the other groups
   * decide.
   */
  private static final int MIN_CHECK_COUNT = 4;

  private final Node node;
  private final Set<GroupId> groups = ConcurrentHashMap.newKeySet();
  private int splitCheckCount;
  private int abandonedCheckCount;

  SupersededGroups(Node node) {
    this.node = node;
  }

  List<GroupId> listOtherGroups() {
    return node.getGroups().stream().filter(group -> !groups.contains(group)).toList();
  }

  /** Runs on the event loop. */
  void addGroup(GroupId group, String detail) {
    node.getEventLog().logEvent(group, LifecycleEvent.SUPERSEDED, detail);
    if (groups.isEmpty()) {
      scheduleCheck();
    }
    groups.add(group);
    exitIfSupersededEverywhere();
  }

  private void exitIfSupersededEverywhere() {
    if (listOtherGroups().isEmpty()) {
      node.getSignals().raiseExit(ExitCode.SUPERSEDED, "superseded in all of its groups");
    }
  }

  private void scheduleCheck() {
    node.getEventLoop().schedule(this::checkDuplicates, CHECK_INTERVAL_MILLIS, MILLISECONDS);
  }

  private void checkDuplicates() {
    // The remaining groups may have been removed meanwhile.
    exitIfSupersededEverywhere();
    groups.retainAll(node.getGroups());
    Map<UUID, Set<GroupId>> duplicates = node.getNetwork().listDuplicateGroups();
    List<GroupId> abandonedGroups =
        groups.stream()
            .filter(
                group -> duplicates.values().stream().noneMatch(hosted -> hosted.contains(group)))
            .toList();
    boolean mustYield =
        abandonedGroups.isEmpty() && duplicates.entrySet().stream().anyMatch(this::winsSplit);
    splitCheckCount = mustYield ? splitCheckCount + 1 : 0;
    abandonedCheckCount = abandonedGroups.isEmpty() ? 0 : abandonedCheckCount + 1;
    if (splitCheckCount >= MIN_CHECK_COUNT) {
      node.getSignals()
          .raiseExit(
              ExitCode.SUPERSEDED,
              "superseded in groups " + groups + " by a process that takes over the others");
    } else if (abandonedCheckCount >= MIN_CHECK_COUNT && node.getState().phase() == Phase.RUNNING) {
      abandonedCheckCount = 0;
      abandonedGroups.forEach(groups::remove);
      node.getSignals()
          .raise(
              new Signal.Rebuild(
                  LifecycleEvent.SUCCESSOR_GONE,
                  "no other process of this witness runs in groups " + abandonedGroups));
    }
    if (!groups.isEmpty()) {
      scheduleCheck();
    }
  }

  /** Returns whether {@code duplicate} is superseded too, and has the higher instance id. */
  private boolean winsSplit(Map.Entry<UUID, Set<GroupId>> duplicate) {
    return !duplicate.getValue().containsAll(listOtherGroups())
        && duplicate.getKey().compareTo(node.getConnector().getSelf().instanceId()) > 0;
  }
}
