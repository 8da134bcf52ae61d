package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.operation.GroupUpdater;
import io.rejoindb.admin.slots.AssignmentReport;
import io.rejoindb.admin.slots.SlotAssigner;
import io.rejoindb.admin.status.Problem;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.Quantities;
import io.rejoindb.config.Settings;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.keyspace.TokenPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that change the replicated format and settings of every group. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class GroupUpdateCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      paramLabel = "DURATION",
      description = "How long to try (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  /** {@code rejoindb finalize-upgrade}. */
  @Command(
      name = "finalize-upgrade",
      description = {
        "Activate this build's format, after every process was upgraded.",
        "A group waits until all its members support the format. Earlier builds then refuse its volumes."
      })
  public static final class FinalizeUpgradeCommand extends GroupUpdateCommand {
    record ActiveFormat(GroupFormat format) {}

    @Override
    public Integer call() {
      AdminClient client = cluster.openClient();
      GroupUpdater.finalizeUpgrade(client, report.createPoller(timeout));
      String text = "Every group has format " + GroupFormat.LATEST + ".";
      // A group that was recovered during the upgrade waits for this format.
      AssignmentReport slots =
          SlotAssigner.confirmRecoveredGroups(
              client, text, _ -> false, report.createPoller(timeout));
      report.printReport(
          new ActiveFormat(GroupFormat.LATEST),
          slots.changes().isEmpty() ? text : text + "\n" + slots.toText());
      return 0;
    }
  }

  /** {@code rejoindb apply-config}. */
  @Command(
      name = "apply-config",
      description =
          "Give every group the file's records.token_window, without a restart, and list the changed settings that need one.")
  public static final class ApplyConfigCommand extends GroupUpdateCommand {
    record ActiveSettings(String tokenWindow, List<Problem> unappliedSettings) {}

    @Override
    public Integer call() {
      AdminClient client = cluster.openClient();
      GroupUpdater.applyConfig(client, report.createPoller(timeout));
      String window =
          Quantities.formatDuration(
              TokenPolicy.computeEffectiveWindow(client.getConfig().get(Settings.TOKEN_WINDOW)));
      List<Problem> unappliedSettings =
          client.getStatus().problems().stream()
              .filter(problem -> problem.kind() == Problem.Kind.DIFFERENT_SETTING)
              .toList();
      report.printReport(
          new ActiveSettings(window, unappliedSettings),
          "Every group has a token window of "
              + window
              + "."
              + unappliedSettings.stream()
                  .map(problem -> "\nNot applied to " + problem.subject() + ". " + problem.reason())
                  .collect(Collectors.joining()));
      return 0;
    }
  }
}
