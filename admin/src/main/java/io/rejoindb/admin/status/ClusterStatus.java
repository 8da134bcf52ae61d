package io.rejoindb.admin.status;

import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.config.StartSettings;
import io.rejoindb.consensus.model.ClusterId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The result of {@code status}; its JSON form is the output of {@code status --json}. */
public record ClusterStatus(
    String cluster,
    ClusterId clusterId,
    int groupCount,
    int availableGroupCount,
    int healthyGroupCount,
    List<Problem> problems,
    List<GroupStatus> groups) {
  public static ClusterStatus create(
      String cluster, ClusterId clusterId, List<GroupStatus> groups) {
    return new ClusterStatus(
        cluster,
        clusterId,
        groups.size(),
        (int) groups.stream().filter(GroupStatus::available).count(),
        (int) groups.stream().filter(GroupStatus::healthy).count(),
        ProblemAnalysis.listProblems(groups),
        groups);
  }

  /** Returns a copy that also lists the problems of the slots and processes in {@code views}. */
  public ClusterStatus withObservedProblems(List<GroupView> views, ClusterConfig config) {
    return withProblems(OwnershipAnalysis.listProblems(views))
        .withProblems(DiagnosticsAnalysis.listProblems(views, StartSettings.formatValues(config)));
  }

  /** Returns a copy that also lists misplaced groups. {@code machines} may be empty. */
  public ClusterStatus withPlacementProblems(
      ClusterLayout layout, List<Placement.Machine> machines) {
    return withProblems(PlacementAnalysis.listProblems(layout, groups, machines));
  }

  private ClusterStatus withProblems(List<Problem> addedProblems) {
    List<Problem> allProblems =
        Stream.concat(problems.stream(), addedProblems.stream())
            .sorted(Comparator.comparing(Problem::kind))
            .toList();
    return new ClusterStatus(
        cluster,
        clusterId,
        groupCount,
        availableGroupCount,
        healthyGroupCount,
        allProblems,
        groups);
  }

  public boolean isAvailable() {
    return availableGroupCount == groupCount;
  }

  public boolean isHealthy() {
    return healthyGroupCount == groupCount
        && problems.stream().noneMatch(problem -> problem.kind().failsCheck());
  }
}
