package io.rejoindb.cli.setup;

import io.rejoindb.cli.options.ConfigOption;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import io.rejoindb.config.ConfigException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code rejoindb kubernetes}. */
@Command(
    name = "kubernetes",
    description = {
      "Print Kubernetes manifests for a cluster.",
      "The service, the namespace and the port are those of addresses.template."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class KubernetesCommand implements Callable<Integer> {
  enum Part {
    CLUSTER,
    INIT,
    GATEWAY,
    CONTROLLER,
    RESTART,
    BACKUP,
    ARCHIVE
  }

  @Spec CommandSpec spec;
  @Mixin ConfigOption configOption;

  @Parameters(
      paramLabel = "PART",
      description =
          "cluster (replicas and witnesses), init (the one-time job), gateway (gateways and their service), controller (two controllers and their rights), restart (a job for rolling-restart), backup (a scheduled job), or archive (the archiver).")
  Part part;

  @Option(
      names = "--image",
      required = true,
      paramLabel = "IMAGE",
      description = "The container image.")
  String image;

  @Option(
      names = "--witness-zone",
      paramLabel = "ZONE",
      description =
          "A fourth zone, for the witnesses alone. Without it they share the zone whose nodes have the label rejoindb.io/witness-zone.")
  @Nullable String witnessZone;

  @Option(
      names = "--cpu",
      defaultValue = "500m",
      paramLabel = "QUANTITY",
      description =
          "The CPU request of a replica, gateway, backup or archiver (default: ${DEFAULT-VALUE}).")
  String cpu;

  @Option(
      names = "--memory",
      defaultValue = "2Gi",
      paramLabel = "QUANTITY",
      description =
          "Their memory request, and a replica's or gateway's limit (default: ${DEFAULT-VALUE}).")
  String memory;

  @Option(
      names = "--storage",
      defaultValue = "40Gi",
      paramLabel = "QUANTITY",
      description = "The size of a replica's volume (default: ${DEFAULT-VALUE}).")
  String storage;

  @Option(
      names = "--storage-class",
      paramLabel = "NAME",
      description = "The storage class, instead of the default one.")
  @Nullable String storageClass;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description = "The number of gateways (default: ${DEFAULT-VALUE}).")
  int gatewayCount = 3;

  @Option(
      names = "--claim",
      paramLabel = "NAME",
      description = "The existing persistent volume claim to which backup and archive write.")
  @Nullable String backupClaim;

  @Option(
      names = "--schedule",
      paramLabel = "CRON",
      description = "When backup runs (default: ${DEFAULT-VALUE}).")
  String backupSchedule = "@daily";

  @Override
  public Integer call() {
    KubernetesManifests manifests = new KubernetesManifests(configOption.loadConfig(), image);
    String text =
        switch (part) {
          case CLUSTER ->
              manifests.formatCluster(
                  new KubernetesManifests.Resources(cpu, memory, storage),
                  witnessZone,
                  storageClass);
          case INIT -> manifests.formatInitJob();
          case GATEWAY -> manifests.formatGateways(gatewayCount, cpu, memory);
          case CONTROLLER -> manifests.formatController();
          case RESTART -> manifests.formatRestartJob();
          case BACKUP -> manifests.formatBackupJob(getBackupClaim(), backupSchedule, cpu, memory);
          case ARCHIVE -> manifests.formatArchiver(getBackupClaim(), cpu, memory);
        };
    spec.commandLine().getOut().println(text.stripTrailing());
    return 0;
  }

  private String getBackupClaim() {
    if (backupClaim == null) {
      throw new ConfigException(
          "backup and archive need --claim, a persistent volume claim on storage outside the site");
    }
    return backupClaim;
  }
}
