package io.rejoindb.cli.operations;

import static java.util.stream.Collectors.joining;

import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.testbed.load.ClusterClients;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "verify-lookups",
    description = {
      "Check that lookups by a PARTITIONED field find every record, while the cluster serves.",
      "Reads each record of such an index and its rows, as a client. Exits with 1 if a row is missing."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class VerifyLookupsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Override
  public Integer call() {
    try (RejoinClient client =
        ClusterClients.createBuilder(cluster.configOption.loadConfig(), cluster.addressFile)
            .build()) {
      List<LookupVerifier.Result> results = new LookupVerifier(client).verifyIndexes();
      report.printReport(
          results,
          results.isEmpty()
              ? "No index has a partitioned field."
              : results.stream().map(VerifyLookupsCommand::formatResult).collect(joining("\n")));
      return results.stream().allMatch(result -> result.incompleteCount() == 0) ? 0 : 1;
    }
  }

  private static String formatResult(LookupVerifier.Result result) {
    return result.incompleteCount() == 0
        ? "Index %s: all %d records have their rows."
            .formatted(result.index(), result.recordCount())
        : "Index %s: %d of %d records LACK a row, such as %s. Drop it and create it again."
            .formatted(
                result.index(),
                result.incompleteCount(),
                result.recordCount(),
                result.exampleKeys());
  }
}
