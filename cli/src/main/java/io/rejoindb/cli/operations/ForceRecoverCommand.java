package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.operation.ForcedRecovery;
import io.rejoindb.admin.operation.ForcedRecovery.Outcome;
import io.rejoindb.admin.operation.RebuildSource;
import io.rejoindb.admin.slots.AssignmentReport;
import io.rejoindb.cli.backup.BackupRebuildSource;
import io.rejoindb.cli.backup.WorkDirectoryOption;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb force-recover}. */
@Command(
    name = "force-recover",
    description = {
      "Restart a group from its best surviving log, from a backup, or empty. ACKNOWLEDGED WRITES MAY BE LOST.",
      "For a group with fewer than a majority of intact volumes. Start its members first, on empty volumes if need be. Can be run again after an interruption."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ForceRecoverCommand implements Callable<Integer> {

  record Result(List<Outcome> groups, AssignmentReport slots) {}

  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Option(
      names = "--group",
      paramLabel = "ID",
      description =
          "The group. Repeatable. Default: each group that needs it once the lost members are left out.")
  List<GroupId> groups = new ArrayList<>();

  @Option(
      names = "--lost-member",
      paramLabel = "NAME",
      description =
          "Do not wait for this member, whose volume is gone for good or corrupt, or which is a witness or in another group, and has no volume of this group. Repeatable.")
  List<MemberName> lostMembers = new ArrayList<>();

  @Option(
      names = "--from-backup",
      paramLabel = "DIRECTORY",
      description =
          "If no volume has a log: rebuild the group from the latest backup in this directory, and its archive.")
  @Nullable Path backupDirectory;

  @Mixin WorkDirectoryOption workDirectory;

  @Option(
      names = "--empty",
      description = "If no volume has a log: rebuild the group without its records.")
  boolean rebuildsEmpty;

  @Option(
      names = "--accept-data-loss",
      required = true,
      description = "Confirm that writes may be lost.")
  boolean acceptDataLoss;

  @Option(
      names = "--timeout",
      defaultValue = "1m",
      paramLabel = "DURATION",
      description = "How long to wait for each group (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  @Override
  public Integer call() throws IOException {
    if (!acceptDataLoss) {
      throw new ConfigException("force-recover requires --accept-data-loss");
    }
    if (rebuildsEmpty && backupDirectory != null) {
      throw new ConfigException("pass either --empty or --from-backup, not both");
    }
    boolean rebuilds = rebuildsEmpty || backupDirectory != null;
    if (rebuilds && groups.isEmpty()) {
      throw new ConfigException("--empty and --from-backup require --group");
    }
    AdminClient client = cluster.openClient();
    ForcedRecovery recovery = new ForcedRecovery(client, Set.copyOf(lostMembers));
    List<GroupId> selectedGroups =
        groups.isEmpty()
            ? recovery.findEligibleGroups()
            : ClusterOptions.checkGroups(client, groups);
    if (selectedGroups.isEmpty()) {
      throw new AdminException(
          "no group reports that it needs a forced recovery; see status, or name one with --group");
    }
    List<Outcome> outcomes =
        rebuilds
            ? rebuildGroups(client, recovery, selectedGroups)
            : recovery.recoverGroups(selectedGroups, timeout, report::printProgress);
    String details = outcomes.stream().map(Outcome::detail).collect(Collectors.joining("\n"));
    AssignmentReport slots = recovery.assignSlots(outcomes, report.createPoller(timeout));
    report.printReport(new Result(outcomes, slots), details + "\n" + slots.toText());
    return 0;
  }

  private List<Outcome> rebuildGroups(
      AdminClient client, ForcedRecovery recovery, List<GroupId> selectedGroups)
      throws IOException {
    List<Outcome> outcomes = new ArrayList<>();
    for (GroupId group : selectedGroups) {
      report.printProgress("Rebuilding group " + group);
      try (BackupRebuildSource backup =
          backupDirectory == null
              ? null
              : BackupRebuildSource.open(
                  client, group, selectedGroups, backupDirectory, workDirectory.value)) {
        outcomes.add(
            recovery.rebuildGroup(
                group,
                backup == null ? RebuildSource.EMPTY : backup,
                report.createPoller(timeout)));
      }
    }
    return outcomes;
  }
}
