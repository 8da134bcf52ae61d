package io.rejoindb.cli.setup;

import io.rejoindb.cli.options.BasePortOption;
import io.rejoindb.cli.options.LayoutOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.Settings;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb config create}. */
@Command(
    name = "create",
    description =
        "Write cluster.toml, the address file, the secrets and the bootstrap file. Never overwrites.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ConfigCreateCommand implements Callable<Integer> {
  record Result(String config, ClusterId clusterId, List<MemberName> processes) {}

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to write.")
  Path directory;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The cluster's name, such as orders.")
  String name;

  @Option(
      names = "--groups",
      required = true,
      paramLabel = "N",
      description = "The number of replica groups.")
  int groupCount;

  @Mixin LayoutOptions layoutOptions;
  @Mixin BasePortOption basePort;

  @Mixin ReportOptions report;

  @Override
  public Integer call() throws IOException {
    ClusterLayout layout = layoutOptions.createLayout(name, groupCount);
    ClusterConfig config = ConfigCreator.createCluster(directory, layout, basePort.value);
    Path file = directory.resolve(ClusterConfig.FILE_NAME);
    String witnessCommand =
        layout.witnessesPerGroup() == 0
            ? ""
            : "  rejoindb witness --config %s --name %s --volume DIRECTORY\n"
                .formatted(file, layout.getAllWitnesses().getFirst());
    report.printReport(
        new Result(file.toString(), config.getClusterId(), layout.getAllProcesses()),
        """
        Created %s. Start each of the %d processes in %s, for example:
          rejoindb replica --config %s --name %s --volume DIRECTORY
        %sThen, once:
          rejoindb init --config %s
        """
            .formatted(
                file,
                layout.getAllProcesses().size(),
                directory.resolve(config.get(Settings.ADDRESS_FILE)),
                file,
                layout.getAllProcesses().getFirst(),
                witnessCommand,
                file));
    return 0;
  }
}
