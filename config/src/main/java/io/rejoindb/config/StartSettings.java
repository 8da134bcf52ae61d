package io.rejoindb.config;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The settings that a process reads only at its start, and that all processes should share. */
public final class StartSettings {
  /** Paths may differ between machines, and the token window is replicated. */
  private static final Set<Setting<?>> EXCLUDED_SETTINGS =
      Set.of(
          Settings.FORMAT,
          Settings.ADDRESS_FILE,
          Settings.SECRETS_DIRECTORY,
          Settings.TLS_CERTIFICATE_FILE,
          Settings.TLS_PRIVATE_KEY_FILE,
          Settings.TLS_CA_FILE,
          Settings.TOKEN_WINDOW);

  private StartSettings() {}

  /** Returns the effective values by key, so that {@code "60s"} and {@code "1m"} are equal. */
  public static Map<String, String> formatValues(ClusterConfig config) {
    Map<String, String> values = new TreeMap<>();
    for (Setting<?> setting : Settings.getAll()) {
      // The peer handshake and the volume check the values under [cluster].
      if (!EXCLUDED_SETTINGS.contains(setting) && !setting.key().startsWith("cluster.")) {
        Object value = config.get(setting);
        values.put(
            setting.key(),
            value instanceof Duration duration
                ? Quantities.formatDuration(duration)
                : Setting.formatValue(value));
      }
    }
    return values;
  }
}
