package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.operation.MemberReplacer;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rejoindb replace-member}. */
@Command(
    name = "replace-member",
    description = {
      "Give a replica's seat to a process with another name.",
      "Start NEW on an empty volume first. To move a replica under its own name, restart it elsewhere instead. Can be run again after an interruption."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReplaceMemberCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Parameters(
      index = "0",
      paramLabel = "OLD",
      description = "The member that leaves, such as orders-17-2.")
  MemberName oldName;

  @Parameters(
      index = "1",
      paramLabel = "NEW",
      description = "An unused name of the same group, such as orders-17-5.")
  MemberName newName;

  @Option(
      names = "--timeout",
      defaultValue = "1h",
      paramLabel = "DURATION",
      description = "How long to wait, catch-up included (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    new MemberReplacer(client).replaceMember(oldName, newName, report.createPoller(timeout));
    report.printReport(
        client.getGroupStatus(client.getGroupOf(newName)),
        "%s is a proven voter. Remove %s from the scheduler and the address file."
            .formatted(newName, oldName));
    return 0;
  }
}
