package io.rejoindb.cli;

import io.rejoindb.cli.transfer.RecordRestore;
import io.rejoindb.cli.transfer.WriteCounts;
import io.rejoindb.client.RejoinClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb restore-records}. */
@Command(
    name = "restore-records",
    description = {
      "Write records from a backup, or from any archived time, into a live cluster.",
      "By default it only adds the records that are missing."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RestoreRecordsCommand implements Callable<Integer> {
  @Mixin RestorePointOptions point;
  @Mixin SelectionOptions selection;
  @Mixin WriteOptions write;
  @Mixin WorkDirectoryOption workDirectory;
  @Mixin ReportOptions report;

  @Option(
      names = "--delete-others",
      description = "Delete the selected keys that did not exist then.")
  boolean deletesOthers;

  @Override
  public Integer call() throws IOException {
    try (RejoinClient client = write.connect(write.cluster.configOption.loadConfig())) {
      WriteCounts counts =
          new RecordRestore(
                  client,
                  deletesOthers ? write.cluster.openClient() : null,
                  selection.createSelection(),
                  write.createOptions(report::printProgress),
                  workDirectory.value)
              .restoreRecords(point.selectPoint());
      report.printReport(counts, counts.toText());
      return 0;
    }
  }
}
