package io.rejoindb.admin.status;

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

  /** Returns a copy that also lists the released slots in {@code views} that need attention. */
  public ClusterStatus withSlotProblems(List<GroupView> views, int clusterGroupCount) {
    List<Problem> allProblems =
        Stream.concat(
                problems.stream(), ReleaseAnalysis.listProblems(views, clusterGroupCount).stream())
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
    return healthyGroupCount == groupCount;
  }
}
