package io.rejoindb.admin.operation;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Restarts processes through a hook: many groups at once, one member of a group at a time, and each
 * only when {@link StopSafety} allows it. After a failure no further restart begins.
 */
public final class RollingRestart {
  /** Restarts one process, in place or elsewhere. It may return before the new process is up. */
  @FunctionalInterface
  public interface Hook {
    /** Throws {@link AdminException} on failure. */
    void restart(MemberStatus member);
  }

  /** The processes that were restarted and have rejoined, and why the others were not. */
  public record Result(List<MemberName> restarted, List<String> failures) {}

  private final AdminClient client;
  private final Hook hook;
  private final Duration stepTimeout;
  private final Consumer<String> progress;
  private final List<MemberName> restarted = new CopyOnWriteArrayList<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final Map<MemberName, MemberStatus> witnesses = new ConcurrentSkipListMap<>();

  /**
   * Prepares one run.
   *
   * @param stepTimeout bounds the wait for a safe moment, and the wait for a process to rejoin
   */
  public RollingRestart(
      AdminClient client, Hook hook, Duration stepTimeout, Consumer<String> progress) {
    this.client = client;
    this.hook = hook;
    this.stepTimeout = stepTimeout;
    this.progress = progress;
  }

  /** Restarts the members of {@code groups} that {@code filter} accepts, witnesses last. */
  public Result run(List<GroupId> groups, Predicate<MemberStatus> filter, int parallelGroupCount) {
    // An outdated layout must fail the run before the first restart.
    client.observeGroups(groups);
    Parallel.map(groups, parallelGroupCount, group -> restartGroup(group, filter));
    restartInOrder(witnesses.values(), filter);
    return new Result(List.copyOf(restarted), List.copyOf(failures));
  }

  /**
   * Restarts data members until the leader names no further one, and collects the witnesses. A
   * status without a leader may predate a {@code replace-member}.
   */
  private boolean restartGroup(GroupId group, Predicate<MemberStatus> filter) {
    Set<MemberName> visitedNames = new HashSet<>();
    try {
      while (failures.isEmpty()) {
        List<MemberStatus> members =
            waitForLeader(group).members().stream()
                .filter(member -> filter.test(member) && !visitedNames.contains(member.name()))
                .toList();
        if (members.isEmpty()) {
          break;
        }
        for (MemberStatus member : members) {
          visitedNames.add(member.name());
          if (member.witness()) {
            witnesses.putIfAbsent(member.name(), member);
          }
        }
        restartDataMembers(members, filter);
      }
    } catch (AdminException | ConfigException e) {
      failures.add("group " + group + ": " + e.getMessage());
    }
    return failures.isEmpty();
  }

  private GroupStatus waitForLeader(GroupId group) {
    return client
        .waitUntil(List.of(group), GroupStatus::hasLeader, new Poller(stepTimeout, progress))
        .groups()
        .getFirst();
  }

  /** Non-voters go first, as that costs nothing, and the leader last, so that it moves once. */
  private void restartDataMembers(List<MemberStatus> members, Predicate<MemberStatus> filter) {
    restartInOrder(
        members.stream()
            .filter(member -> !member.witness())
            .sorted(
                Comparator.comparing((MemberStatus member) -> member.state().isProvenVoter())
                    .thenComparing(member -> member.state() == MemberState.LEADER))
            .toList(),
        filter);
  }

  private void restartInOrder(Collection<MemberStatus> members, Predicate<MemberStatus> filter) {
    for (MemberStatus member : members) {
      if (!failures.isEmpty()) {
        break;
      }
      try {
        restartMember(member.name(), filter);
      } catch (AdminException | ConfigException e) {
        failures.add(member.name() + ": " + e.getMessage());
      }
    }
  }

  private void restartMember(MemberName name, Predicate<MemberStatus> filter) {
    List<GroupId> groups = client.getGroupsOf(List.of(name));
    List<GroupView> views = waitUntilSafe(name, groups);
    // The member may have moved, or lost its seat, since the start of the run.
    Optional<MemberStatus> member =
        views.stream()
            .flatMap(view -> GroupAnalysis.analyze(view).findMember(name).stream())
            .filter(filter)
            .findFirst();
    if (!failures.isEmpty() || member.isEmpty()) {
      return;
    }
    Map<GroupId, Long> previousGenerations =
        views.stream()
            .collect(
                Collectors.toMap(
                    GroupView::group, view -> getGeneration(GroupAnalysis.analyze(view), name)));
    hook.restart(member.get());
    client.waitUntilRejoined(
        groups,
        name::equals,
        group ->
            group.hasLeader()
                && group.isProvenVoter(name)
                && getGeneration(group, name) > requireNonNull(previousGenerations.get(group.id())),
        new Poller(stepTimeout, line -> progress.accept(name + " has not rejoined yet. " + line)));
    restarted.add(name);
    progress.accept("Restarted " + name + " (" + restarted.size() + " so far)");
  }

  private List<GroupView> waitUntilSafe(MemberName name, List<GroupId> groups) {
    Poller poller = new Poller(stepTimeout, progress);
    while (true) {
      List<GroupView> views = client.observeGroups(groups);
      StopSafety safety = StopSafety.evaluateGroups(views, Set.of(name));
      Optional<String> obstacle =
          safety.safe() ? findFailedReload(views, name) : Optional.of(safety.reason());
      if (obstacle.isEmpty()) {
        return views;
      }
      poller.waitFor("a safe moment to stop " + name + ": " + obstacle.get());
    }
  }

  private static Optional<String> findFailedReload(List<GroupView> views, MemberName name) {
    return views.stream()
        .flatMap(view -> Stream.ofNullable(view.getObservation(name).status()))
        .flatMap(status -> status.findFault(ProcessFault.Kind.FAILED_RELOAD).stream())
        .findFirst()
        .map(fault -> "it may not start again, because a file is invalid: " + fault.detail());
  }

  private static long getGeneration(GroupStatus group, MemberName name) {
    return group.findMember(name).map(MemberStatus::generation).orElse(0L);
  }
}
