package io.rejoindb.admin;

import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Compares the layout of a command's {@code cluster.toml} with that of each observed process. */
final class LayoutCheck {
  private LayoutCheck() {}

  /**
   * Returns {@code observation}, or a failure if the process's own file is the one that differs.
   *
   * @throws io.rejoindb.config.ConfigException if {@code layout} is not the cluster's
   */
  static Observation checkObservation(ClusterLayout layout, Observation observation) {
    ProcessStatus status = observation.status();
    if (status == null) {
      return observation;
    }
    ClusterDimensions expected = layout.getDimensions();
    status.cores().stream()
        .filter(LayoutCheck::isProven)
        .forEach(core -> checkSeats(expected, core));
    ProcessConfiguration remote = status.configuration();
    if (remote.dimensions().equals(expected)) {
      return observation;
    }
    if (remote.groupSettings() != null || status.cores().stream().anyMatch(LayoutCheck::isProven)) {
      throw expected.createMismatch(status.name() + " has " + remote.dimensions());
    }
    return new Observation(
        observation.name(),
        observation.address(),
        null,
        new StatusFailure(
            StatusFailure.Kind.OTHER_LAYOUT, "its cluster.toml has " + remote.dimensions()));
  }

  /** A command must not report on the cluster as a whole while it omits a group that has data. */
  static void checkRecipients(ClusterConfig config, List<GroupView> views) {
    views.stream()
        .flatMap(view -> view.getOwnership().assignments().stream())
        .flatMap(assignment -> Stream.ofNullable(assignment.recipient()))
        .max(Comparator.naturalOrder())
        .filter(group -> group.value() >= config.getLayout().getGroupIdLimit())
        // A command that was running before the addition continues with its groups.
        .filter(group -> group.value() >= config.readCurrentLayout().getGroupIdLimit())
        .ifPresent(group -> {
          throw config.createOutdatedError(group);
        });
  }

  /** Without replicated settings, only the seats reveal an edit that every process has read. */
  private static void checkSeats(ClusterDimensions expected, ProcessStatus.Core core) {
    MembershipEntry latest = core.status().membership();
    if (latest == null) {
      return;
    }
    int witnessCount = latest.membership().countSeats(Seat::isWitness);
    int groupSize = latest.membership().seats().size() - witnessCount;
    if (groupSize != expected.groupSize() || witnessCount != expected.witnessesPerGroup()) {
      throw expected.createMismatch(
          "group %s has group_size = %d, witnesses = %d"
              .formatted(core.group(), groupSize, witnessCount));
    }
  }

  private static boolean isProven(ProcessStatus.Core core) {
    return core.status().report().has(Report.Flag.PROVEN);
  }
}
