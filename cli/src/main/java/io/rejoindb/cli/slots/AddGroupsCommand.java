package io.rejoindb.cli.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.bootstrap.BootstrapFile;
import io.rejoindb.admin.operation.GroupAdder;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.cli.setup.PlacementCommand;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.GroupBatch;
import io.rejoindb.config.Placement;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb add-groups}. */
@Command(
    name = "add-groups",
    description = {
      "Add groups to a running cluster. They own no slot until a rebalance.",
      "Extends the configuration, waits for the new processes and creates the groups, once. Can be run again after an interruption."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AddGroupsCommand implements Callable<Integer> {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

  /** Every group must confirm that the files are current. This allows for an election. */
  private static final Duration NO_WAIT_TIMEOUT = Duration.ofSeconds(5);

  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  record Result(List<GroupId> groups, List<MemberName> processes, boolean created) {}

  @Option(
      names = "--total",
      required = true,
      paramLabel = "N",
      description = "The number of groups afterwards.")
  int totalCount;

  @Option(
      names = "--machines",
      paramLabel = "FILE",
      description =
          "HOST ZONE lines on which to place the new processes. Not needed on loopback, or if they have addresses already.")
  @Nullable Path machineFile;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The lowest port of a new process.")
  @Nullable Integer basePort;

  @Option(
      names = "--no-wait",
      description = "Only write the files. Fails if an existing group has no leader.")
  boolean skipsCreation;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "How long to wait for the existing groups and for the new replicas (default: 10m; with --no-wait, 5s).")
  @Nullable Duration explicitTimeout;

  @Override
  public Integer call() throws IOException {
    Duration timeout =
        Objects.requireNonNullElse(
            explicitTimeout, skipsCreation ? NO_WAIT_TIMEOUT : DEFAULT_TIMEOUT);
    AdminClient original = cluster.openClient();
    Path addressFile =
        cluster.addressFile != null
            ? cluster.addressFile
            : original.getConfig().findAddressFile().orElse(null);
    AddressBook addressBook = AddressBook.open(original.getConfig(), addressFile);
    AdminClient client =
        GroupAdder.extendConfig(
            original,
            totalCount,
            addressFile,
            layout -> assignAddresses(layout, addressBook),
            report.createPoller(timeout));
    ClusterLayout layout = client.getConfig().getLayout();
    List<GroupId> groups =
        BootstrapFile.findPendingBatch(client.getConfig())
            .map(GroupBatch::getGroups)
            .orElse(List.of());
    List<MemberName> names = layout.getProcesses(groups);
    if (!groups.isEmpty()) {
      report.printProgress(
          "Copy %s and the address file to every machine, and start %s."
              .formatted(client.getConfig().getGroupChangesFile(), StatusText.formatNames(names)));
    }
    if (!skipsCreation) {
      GroupAdder.createGroups(client, report.createPoller(timeout));
    }
    report.printReport(
        new Result(groups, names, !skipsCreation),
        skipsCreation
            ? "Then run this command without --no-wait."
            : "The cluster has %s. Run rebalance to spread the slots."
                .formatted(StatusText.formatCount(totalCount, "group")));
    return 0;
  }

  private Map<MemberName, Address> assignAddresses(ClusterLayout layout, AddressBook addressBook) {
    List<MemberName> names =
        layout.getProcesses(layout.getBatches().getLast().getGroups()).stream()
            .filter(name -> addressBook.findAddress(name).isEmpty())
            .toList();
    Map<MemberName, Address> existing = addressBook.getAddresses();
    if (names.isEmpty()) {
      return Map.of();
    }
    if (machineFile != null) {
      Placement placement =
          Placement.compute(
              layout,
              Placement.readMachines(machineFile),
              Objects.requireNonNullElse(basePort, Ports.DEFAULT_BASE_PORT),
              existing);
      PlacementCommand.printWarnings(placement, report);
      Map<MemberName, Address> addresses = new LinkedHashMap<>(placement.addresses());
      addresses.keySet().retainAll(Set.copyOf(names));
      return addresses;
    }
    if (!existing.values().stream()
        .allMatch(address -> address.host().equals(ConfigCreator.LOOPBACK_HOST))) {
      throw new ConfigException(
          "pass --machines, or first give these an address: " + StatusText.formatNames(names));
    }
    return ConfigCreator.assignLoopbackAddresses(
        names, basePort != null ? basePort : Addresses.computeNextBasePort(layout, existing));
  }
}
