package io.rejoindb.config;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** Writes the configuration directory of a new cluster. It never overwrites a file. */
public final class ConfigCreator {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  private static final String UNSPENT_BOOTSTRAP_FILE =
      """
      {"format": 1, "cluster_id": "CLUSTER_ID", "spent": false, "groups": {}}
      """;

  private ConfigCreator() {}

  /** Creates a cluster whose processes have consecutive loopback ports from {@code basePort}. */
  public static ClusterConfig createCluster(Path directory, ClusterLayout layout, int basePort)
      throws IOException {
    return createCluster(directory, layout, assignLoopbackAddresses(layout, basePort), Map.of());
  }

  /**
   * Creates a cluster with the given addresses and settings.
   *
   * @param overrides TOML values (String, Long or Boolean) by dotted key
   */
  public static ClusterConfig createCluster(
      Path directory,
      ClusterLayout layout,
      Map<MemberName, Address> addresses,
      Map<String, Object> overrides)
      throws IOException {
    Path configFile = directory.resolve(ClusterConfig.FILE_NAME);
    Path addressFile = directory.resolve(String.valueOf(Settings.ADDRESS_FILE.defaultValue()));
    Path secretsDirectory =
        directory.resolve(String.valueOf(Settings.SECRETS_DIRECTORY.defaultValue()));
    Path bootstrapFile = directory.resolve(ClusterConfig.BOOTSTRAP_FILE_NAME);
    Path changesFile = directory.resolve(GroupChangesFile.FILE_NAME);
    for (Path path :
        List.of(configFile, addressFile, secretsDirectory, bootstrapFile, changesFile)) {
      if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
        throw new ConfigException(path + " already exists; nothing was written");
      }
    }

    ClusterId clusterId = new ClusterId(UUID.randomUUID());
    Files.createDirectories(directory);
    new Secrets(secretsDirectory).generateFiles();
    TextFiles.createFile(
        addressFile, AddressFile.formatAddresses(addresses), TextFiles.WORLD_READABLE);
    createBootstrapFile(bootstrapFile, clusterId);
    if (!layout.changes().equals(GroupChanges.NONE)) {
      GroupChangesFile.writeLayout(changesFile, layout);
    }
    TextFiles.createFile(
        configFile, formatConfig(clusterId, layout, overrides), TextFiles.WORLD_READABLE);
    TextFiles.syncDirectory(directory);
    return ClusterConfig.load(configFile);
  }

  public static void createBootstrapFile(Path file, ClusterId clusterId) throws IOException {
    TextFiles.createFile(
        file,
        UNSPENT_BOOTSTRAP_FILE.replace("CLUSTER_ID", clusterId.toString()),
        TextFiles.OWNER_ONLY);
  }

  public static Map<MemberName, Address> assignLoopbackAddresses(
      ClusterLayout layout, int basePort) {
    return assignLoopbackAddresses(layout.getAllProcesses(), basePort);
  }

  public static Map<MemberName, Address> assignLoopbackAddresses(
      List<MemberName> names, int basePort) {
    int maxBasePort = Ports.MAX_BASE_PORT - (names.size() - 1) * Ports.PORTS_PER_PROCESS;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new ConfigException(
          "%d processes need %d consecutive ports below 65536, which base port %d does not give"
              .formatted(names.size(), names.size() * Ports.PORTS_PER_PROCESS, basePort));
    }
    Map<MemberName, Address> addresses = new LinkedHashMap<>();
    for (MemberName name : names) {
      int port = basePort + addresses.size() * Ports.PORTS_PER_PROCESS;
      addresses.put(name, new Address(LOOPBACK_HOST, port));
    }
    return addresses;
  }

  /** Lists every setting; those at their default are commented out. */
  private static String formatConfig(
      ClusterId clusterId, ClusterLayout layout, Map<String, Object> overrides) {
    Map<String, Object> values = new HashMap<>(overrides);
    values.put(Settings.FORMAT.key(), Settings.CURRENT_FORMAT);
    values.put(Settings.CLUSTER_ID.key(), clusterId.toString());
    values.put(Settings.CLUSTER_NAME.key(), layout.name());
    values.put(Settings.GROUP_COUNT.key(), layout.initialGroupCount());
    values.put(Settings.GROUP_SIZE.key(), layout.groupSize());
    values.put(Settings.WITNESSES_PER_GROUP.key(), layout.witnessesPerGroup());

    Map<String, StringBuilder> tables = new LinkedHashMap<>();
    for (Setting<?> setting : Settings.getAll()) {
      int dotIndex = setting.key().indexOf('.');
      String header = dotIndex < 0 ? "" : "\n[" + setting.key().substring(0, dotIndex) + "]\n";
      Object value = values.remove(setting.key());
      tables
          .computeIfAbsent(header, _ -> new StringBuilder(header))
          .append("# " + setting.description() + "\n")
          .append(value == null ? "# " : "")
          .append(setting.key().substring(dotIndex + 1) + " = ")
          .append(Setting.formatValue(Objects.requireNonNullElse(value, setting.defaultValue())))
          .append('\n');
    }
    if (!values.isEmpty()) {
      throw new IllegalArgumentException("overrides has unknown settings: " + values.keySet());
    }
    return "# RejoinDB cluster configuration. [cluster] cannot change after init.\n\n"
        + String.join("", tables.values());
  }
}
