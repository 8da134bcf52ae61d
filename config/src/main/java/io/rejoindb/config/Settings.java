package io.rejoindb.config;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.Timing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Every key of {@code cluster.toml}, with its default. Read one with {@link ClusterConfig#get}.
 * Relative paths are resolved against the directory of {@code cluster.toml}.
 */
public final class Settings {
  private static final List<Setting<?>> ALL = new ArrayList<>();

  static final int CURRENT_FORMAT = 1;

  static final Setting<Integer> FORMAT =
      register(
          Setting.ofInteger(
              "format", CURRENT_FORMAT, CURRENT_FORMAT, CURRENT_FORMAT, "Version of this file."));

  static final Setting<ClusterId> CLUSTER_ID =
      register(
          Setting.ofString("cluster.id", null, "Random identity, stored on every volume.")
              .map(Settings::parseClusterId));
  static final Setting<String> CLUSTER_NAME =
      register(
          Setting.ofString("cluster.name", null, "Prefix of all member names.")
              .map(ClusterLayout::checkName));
  static final Setting<Integer> GROUP_COUNT =
      register(
          Setting.ofInteger(
              "cluster.groups",
              null,
              1,
              ClusterLayout.SLOT_COUNT,
              "Number of replica groups at creation."));
  static final Setting<Integer> GROUP_SIZE =
      register(
          Setting.ofInteger(
                  "cluster.group_size",
                  ClusterLayout.DEFAULT_GROUP_SIZE,
                  3,
                  7,
                  "Data members per group: 3, 5 or 7.")
              .map(ClusterLayout::checkGroupSize));
  static final Setting<Integer> WITNESSES_PER_GROUP =
      register(
          Setting.ofInteger(
              "cluster.witnesses",
              ClusterLayout.DEFAULT_WITNESSES_PER_GROUP,
              0,
              2,
              "Witnesses per group: 0, 1 or 2."));

  public static final Setting<String> ADDRESS_FILE =
      register(
          Setting.ofString(
              "addresses.file",
              "addresses",
              "File of NAME HOST:PORT lines, reread when it changes. Empty for none."));
  public static final Setting<String> ADDRESS_TEMPLATE =
      register(
          Setting.ofString(
                  "addresses.template",
                  "",
                  "HOST:PORT of names that the file does not list; {name} stands for the name.")
              .map(AddressBook::checkTemplate));

  static final Setting<Boolean> REQUIRE_AUTHENTICATION =
      register(
          Setting.ofBoolean(
              "security.require_authentication",
              false,
              "Require AUTH on loopback too. Beyond loopback it is always required."));
  static final Setting<String> SECRETS_DIRECTORY =
      register(
          Setting.ofString(
              "security.secrets_directory",
              "secrets",
              "Directory of the cluster secret, the password hashes and the passwords."));

  static final Setting<Boolean> TLS_ENABLED =
      register(
          Setting.ofBoolean(
              "tls.enabled",
              false,
              "Use TLS on all three ports. Beyond loopback, it must be set: false accepts plain text."));
  static final Setting<Boolean> TLS_TRANSITIONAL =
      register(
          Setting.ofBoolean(
              "tls.transitional",
              false,
              "Accept both TLS and plain text, while tls.enabled changes in a running cluster."));
  static final Setting<String> TLS_CERTIFICATE_FILE =
      register(
          Setting.ofString(
              "tls.certificate_file", "tls/tls.crt", "PEM certificate chain of this process."));
  static final Setting<String> TLS_PRIVATE_KEY_FILE =
      register(
          Setting.ofString("tls.private_key_file", "tls/tls.key", "Unencrypted PEM private key."));
  static final Setting<String> TLS_CA_FILE =
      register(
          Setting.ofString(
              "tls.ca_file", "tls/ca.crt", "PEM certificates of the trusted authorities."));

  static final Setting<Duration> HEARTBEAT_INTERVAL =
      registerTiming(
          "heartbeat_interval",
          Timing.DEFAULT.heartbeatInterval(),
          "How often a leader contacts each follower.");
  static final Setting<Duration> ELECTION_TIMEOUT =
      registerTiming(
          "election_timeout",
          Timing.DEFAULT.electionTimeout(),
          "Silence after which a peer counts as unresponsive.");
  static final Setting<Duration> HEDGE_DELAY =
      registerTiming(
          "hedge_delay",
          Timing.DEFAULT.hedgeDelay(),
          "The least wait for the quickest quorum before a leader asks another voter. It adapts to"
              + " slower followers.");
  static final Setting<Duration> STORAGE_TIMEOUT =
      registerTiming(
          "storage_timeout",
          Timing.DEFAULT.storageTimeout(),
          "How long a write may take before the volume counts as stalled.");
  static final Setting<Duration> WITNESS_DELAY =
      registerTiming(
          "witness_delay",
          Timing.DEFAULT.witnessDelay(),
          "How long a recovery waits for all data members before it relies on a trusted witness.");
  static final Setting<Duration> ABSENCE_TIMEOUT =
      registerTiming(
          "absence_timeout",
          Timing.DEFAULT.absenceTimeout(),
          "How long a silent member keeps its role.");
  static final Setting<Duration> WARM_UP_TIME =
      registerTiming(
          "warm_up_time",
          Timing.DEFAULT.warmUpTime(),
          "How long a group must be stable before balancing moves its leader.");

  static final Setting<Boolean> TRUST_WITNESS =
      register(
          Setting.ofBoolean(
              "recovery.trust_witness",
              Timing.DEFAULT.trustsWitness(),
              "Let a witness stand in for a silent member in a recovery. A rolled-back witness can then lose writes."));

  static final Setting<Long> MAX_FOLLOWER_LAG =
      register(
          Setting.ofByteCount(
                  "leaders.max_follower_lag",
                  "64MiB",
                  "How much committed log a follower may lack before its leader slows the writes. At least 1MiB.")
              .map(Settings::checkMaxFollowerLag));

  public static final Setting<Boolean> BALANCE_LEADERS =
      register(
          Setting.ofBoolean(
              "leaders.balance", true, "Move leaders to machines that have at least two fewer."));

  public static final Setting<Duration> TOKEN_WINDOW =
      register(
          Setting.ofDuration(
                  "records.token_window",
                  "10m",
                  "How long RJ.ONCE remembers a token's reply. A value from 10s to 10m means 10m. Run apply-config after changing it.")
              .map(Settings::checkTokenWindow));

  /** Settings of earlier releases that a file may still have. They have no effect. */
  static final List<String> REMOVED_KEYS = List.of("records.block_cache_size", "leaders.warm_up");

  public static final Setting<Long> LOG_RETENTION =
      register(
          Setting.ofByteCount(
              "records.log_retention",
              "32MiB",
              "The least log that each replica keeps, and so how far a change feed may lag."));

  public static final Setting<Duration> SCRUB_INTERVAL =
      register(
          Setting.ofDuration(
              "records.scrub_interval",
              "24h",
              "The pause between two background checks of all files of a volume."));

  private Settings() {}

  public static List<Setting<?>> getAll() {
    return List.copyOf(ALL);
  }

  private static Setting<Duration> registerTiming(
      String name, long defaultNanos, String description) {
    String defaultValue = Quantities.formatDuration(Duration.ofNanos(defaultNanos));
    return register(Setting.ofDuration("timing." + name, defaultValue, description));
  }

  /** Throws unless a token outlasts a failover, after which a client retries with it. */
  public static Duration checkTokenWindow(Duration window) {
    if (window.toSeconds() < 10) {
      throw new IllegalArgumentException(
          "expected at least 10s, but got " + Quantities.formatDuration(window));
    }
    return window;
  }

  /** UUID.fromString alone would accept a value that lacks a digit. */
  private static ClusterId parseClusterId(String text) {
    if (!text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
      throw new IllegalArgumentException("expected a UUID, but got \"" + text + "\"");
    }
    return new ClusterId(UUID.fromString(text));
  }

  /** A lagging follower may limit commits to an eighth of {@code byteCount} per second. */
  private static long checkMaxFollowerLag(long byteCount) {
    if (byteCount < (1 << 20)) {
      throw new IllegalArgumentException("expected at least 1MiB, but got " + byteCount + " bytes");
    }
    return byteCount;
  }

  private static <T> Setting<T> register(Setting<T> setting) {
    ALL.add(setting);
    return setting;
  }
}
