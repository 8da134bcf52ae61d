package io.rejoindb.cli.setup;

import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.BasePortOption;
import io.rejoindb.cli.options.ConfigOption;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.AddressFile;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.GroupId;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb placement}. */
@Command(
    name = "placement",
    description = {
      "Spread replicas and witnesses over machines and zones, and print the address file.",
      "Warns about groups that would not survive the loss of one machine or zone."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class PlacementCommand implements Callable<Integer> {
  @Mixin ReportOptions report;

  @Mixin ConfigOption configOption;

  @Option(
      names = "--machines",
      required = true,
      paramLabel = "FILE",
      description = "A file of HOST ZONE lines.")
  Path machineFile;

  @Mixin BasePortOption basePort;

  @Override
  public Integer call() {
    Placement placement =
        Placement.compute(
            configOption.loadConfig().getLayout(),
            Placement.readMachines(machineFile),
            basePort.value);
    printWarnings(placement, report);
    report.printReport(placement, AddressFile.formatAddresses(placement.addresses()));
    return 0;
  }

  public static void printWarnings(Placement placement, ReportOptions report) {
    printWarning("machine", placement.machineRiskGroups(), report);
    printWarning("zone", placement.zoneRiskGroups(), report);
  }

  private static void printWarning(String domain, List<GroupId> groups, ReportOptions report) {
    if (!groups.isEmpty()) {
      report.printProgress(
          "Warning: the loss of one "
              + domain
              + " can stop these groups: "
              + StatusText.formatNames(groups));
    }
  }
}
