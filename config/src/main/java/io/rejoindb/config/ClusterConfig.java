package io.rejoindb.config;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Timing;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlTable;

/** A validated, immutable {@code cluster.toml}. Its layout includes the {@link GroupChanges}. */
public final class ClusterConfig {
  public static final String FILE_NAME = "cluster.toml";
  static final String BOOTSTRAP_FILE_NAME = "bootstrap.json";

  private final Path file;
  private final TomlTable table;
  private final ClusterId clusterId;
  private final ClusterLayout layout;

  private ClusterConfig(Path file, TomlTable table) {
    this.file = file;
    this.table = table;
    get(Settings.FORMAT);
    rejectUnknownKeys();
    Settings.getAll().forEach(this::get);
    clusterId = get(Settings.CLUSTER_ID);
    layout = GroupChangesFile.readLayout(getGroupChangesFile(), readLayout());
    checkTiming();
  }

  private ClusterConfig(ClusterConfig original, ClusterLayout layout) {
    file = original.file;
    table = original.table;
    clusterId = original.clusterId;
    this.layout = layout;
  }

  /**
   * Reads and validates {@code file}.
   *
   * @throws ConfigException with the file, the line and the cause
   */
  public static ClusterConfig load(Path file) {
    Path absoluteFile = file.toAbsolutePath();
    return new ClusterConfig(absoluteFile, TomlFiles.parseFile(absoluteFile));
  }

  /** Returns a setting's value or default. It parses on each call: keep it off request paths. */
  public <T> T get(Setting<T> setting) {
    Object explicitValue = findExplicitValue(setting);
    Object value = explicitValue != null ? explicitValue : setting.defaultValue();
    if (value == null) {
      throw new ConfigException(file + ": the required setting " + setting.key() + " is missing");
    }
    try {
      return setting.parser().apply(value);
    } catch (IllegalArgumentException e) {
      throw createError(setting, e.getMessage());
    }
  }

  /** Returns the TOML value that the file gives {@code setting}, or null if it gives none. */
  @Nullable Object findExplicitValue(Setting<?> setting) {
    // Given a dotted key, the library would run its parser on it.
    return table.get(List.of(setting.key().split("\\.", -1)));
  }

  public Path getFile() {
    return file;
  }

  public ClusterId getClusterId() {
    return clusterId;
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  public Timing getTiming() {
    return new Timing(
        get(Settings.HEARTBEAT_INTERVAL).toNanos(),
        get(Settings.ELECTION_TIMEOUT).toNanos(),
        get(Settings.HEDGE_DELAY).toNanos(),
        get(Settings.STORAGE_TIMEOUT).toNanos(),
        get(Settings.WITNESS_DELAY).toNanos(),
        get(Settings.ABSENCE_TIMEOUT).toNanos(),
        get(Settings.WARM_UP_TIME).toNanos(),
        get(Settings.MAX_FOLLOWER_LAG),
        get(Settings.TRUST_WITNESS));
  }

  /** Returns the address file, or nothing if addresses come from the template alone. */
  public Optional<Path> findAddressFile() {
    return get(Settings.ADDRESS_FILE).isEmpty()
        ? Optional.empty()
        : Optional.of(resolvePath(Settings.ADDRESS_FILE));
  }

  public Path getGroupChangesFile() {
    return file.resolveSibling(GroupChangesFile.FILE_NAME);
  }

  /** Returns the layout with the group changes that are on the disk now. */
  public ClusterLayout readCurrentLayout() {
    return GroupChangesFile.readLayout(
        getGroupChangesFile(), layout.withChanges(GroupChanges.NONE));
  }

  /** Returns these settings with the group changes that are on the disk now. */
  public ClusterConfig withCurrentLayout() {
    return new ClusterConfig(file, table);
  }

  /** Returns these settings with {@code newLayout}, and changes no file. */
  public ClusterConfig withLayout(ClusterLayout newLayout) {
    return new ClusterConfig(this, newLayout);
  }

  /** Returns the error for a cluster that has {@code group}, which these files lack. */
  public ConfigException createOutdatedError(GroupId group) {
    return new ConfigException(
        "the cluster has a group %s, so %s is outdated; use the file that add-groups wrote"
            .formatted(group, getGroupChangesFile()));
  }

  /** Computes the next layout from the one that is on the disk. */
  public interface LayoutUpdate {
    ClusterLayout computeLayout(ClusterLayout current) throws IOException;
  }

  /** Stores the result of {@code update}, while no other command can change the layout. */
  public ClusterConfig updateLayout(LayoutUpdate update) throws IOException {
    // The file itself is replaced, so the lock is on a sibling. A JVM can hold it only once.
    Path lockFile = getGroupChangesFile().resolveSibling(".group-changes.lock");
    synchronized (ClusterConfig.class) {
      try (FileChannel channel =
              FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
          FileLock _ = channel.lock()) {
        return writeLayout(update.computeLayout(readCurrentLayout()));
      }
    }
  }

  /** Stores the group changes of {@code newLayout}, and returns the resulting configuration. */
  public ClusterConfig writeLayout(ClusterLayout newLayout) throws IOException {
    GroupChangesFile.writeLayout(getGroupChangesFile(), newLayout);
    return load(file);
  }

  /** Returns the one-time permission to create the groups of {@code batch}. */
  public Path getBootstrapFile(GroupBatch batch) {
    return batch.firstId() == 0
        ? getBootstrapFile()
        : file.resolveSibling("bootstrap-" + batch.firstId() + ".json");
  }

  public Path getBootstrapFile() {
    return file.resolveSibling(BOOTSTRAP_FILE_NAME);
  }

  public Secrets getSecrets() {
    return new Secrets(resolvePath(Settings.SECRETS_DIRECTORY));
  }

  /** Returns whether clients of a listener must authenticate; beyond loopback they always must. */
  public boolean isAuthenticationRequired(boolean listensOnLoopback) {
    return !listensOnLoopback || get(Settings.REQUIRE_AUTHENTICATION);
  }

  /**
   * Throws {@link ConfigException} unless the file chooses for or against TLS.
   *
   * @param subject what would send passwords and records beyond loopback
   */
  public void requireTlsChoice(String subject) {
    if (findExplicitValue(Settings.TLS_ENABLED) == null) {
      throw new ConfigException(
          "%s: %s would send passwords and records over the network in the clear; under [tls], set enabled = true and supply certificates (docs/security-changes.md), or set enabled = false if the network is trusted"
              .formatted(file, subject));
    }
  }

  /** Returns the TLS files, or nothing if TLS is off. */
  public Optional<TlsFiles> findTlsFiles() {
    return get(Settings.TLS_ENABLED) ? Optional.of(getTlsFiles()) : Optional.empty();
  }

  /** Returns whether the ports accept both TLS and plain text. */
  public boolean isTlsTransitional() {
    return get(Settings.TLS_TRANSITIONAL);
  }

  /** Returns the configured paths, even if TLS is off. */
  public TlsFiles getTlsFiles() {
    return new TlsFiles(
        resolvePath(Settings.TLS_CERTIFICATE_FILE),
        resolvePath(Settings.TLS_PRIVATE_KEY_FILE),
        resolvePath(Settings.TLS_CA_FILE));
  }

  private Path resolvePath(Setting<String> setting) {
    return file.resolveSibling(get(setting));
  }

  private ClusterLayout readLayout() {
    try {
      return new ClusterLayout(
          get(Settings.CLUSTER_NAME),
          get(Settings.GROUP_COUNT),
          get(Settings.GROUP_SIZE),
          get(Settings.WITNESSES_PER_GROUP));
    } catch (IllegalArgumentException e) {
      throw createError(Settings.WITNESSES_PER_GROUP, e.getMessage());
    }
  }

  private void checkTiming() {
    Timing timing = getTiming();
    if (timing.heartbeatInterval() > timing.electionTimeout() / 2) {
      throw createError(
          Settings.HEARTBEAT_INTERVAL,
          "must be at most half of " + Settings.ELECTION_TIMEOUT.key());
    }
  }

  private ConfigException createError(Setting<?> setting, @Nullable String cause) {
    return TomlFiles.createKeyError(
        file, table, List.of(setting.key().split("\\.", -1)), setting.key() + ": " + cause);
  }

  private void rejectUnknownKeys() {
    List<String> knownKeys = Settings.getAll().stream().map(Setting::key).toList();
    for (List<String> keyPath : table.keyPathSet()) {
      String key = Toml.joinKeyPath(keyPath);
      if (!knownKeys.contains(key) && !Settings.REMOVED_KEYS.contains(key)) {
        throw TomlFiles.createKeyError(
            file,
            table,
            keyPath,
            "unknown setting " + key + "; the most similar is " + findMostSimilar(key, knownKeys));
      }
    }
  }

  /** Ranks by the share of character pairs in common, which tolerates typos and a wrong table. */
  private static String findMostSimilar(String key, List<String> candidates) {
    return Collections.max(
        candidates,
        Comparator.comparingDouble(candidate ->
            IntStream.range(0, key.length() - 1)
                    .filter(index -> candidate.contains(key.substring(index, index + 2)))
                    .count()
                / (double) (key.length() + candidate.length())));
  }
}
