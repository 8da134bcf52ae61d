package io.rejoindb.config;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tomlj.Toml;

/**
 * The settings that a restored cluster takes from the original.
 *
 * @param literals the TOML text of each value that the original sets, by dotted key
 */
public record PortableSettings(Map<String, String> literals) {
  /** For an original whose settings are unknown. */
  public static final PortableSettings RESTRICTIVE =
      new PortableSettings(Map.of(Settings.REQUIRE_AUTHENTICATION.key(), "true"));

  /** The new cluster has its own identity, address file and secrets, and is in no transition. */
  private static final Set<Setting<?>> REPLACED_SETTINGS =
      Set.of(
          Settings.FORMAT,
          Settings.CLUSTER_ID,
          Settings.CLUSTER_NAME,
          Settings.GROUP_COUNT,
          Settings.GROUP_SIZE,
          Settings.WITNESSES_PER_GROUP,
          Settings.ADDRESS_FILE,
          Settings.SECRETS_DIRECTORY,
          Settings.TLS_TRANSITIONAL);

  public PortableSettings {
    literals = Collections.unmodifiableMap(new TreeMap<>(literals));
  }

  public static PortableSettings copyFrom(ClusterConfig config) {
    Map<String, String> literals = new HashMap<>();
    for (Setting<?> setting : Settings.getAll()) {
      Object value = config.findExplicitValue(setting);
      if (value != null && !REPLACED_SETTINGS.contains(setting)) {
        literals.put(setting.key(), Setting.formatValue(value));
      }
    }
    return new PortableSettings(literals);
  }

  /**
   * Returns the overrides for {@link ConfigCreator}.
   *
   * @throws ConfigException if a key is unknown or a literal is malformed
   */
  public Map<String, Object> parseValues() {
    Map<String, Object> values = new HashMap<>();
    literals.forEach((key, literal) -> {
      Object value = Toml.parse("value = " + literal).get("value");
      if (value == null || Settings.getAll().stream().map(Setting::key).noneMatch(key::equals)) {
        throw new ConfigException(
            "this build cannot use the original's setting " + key + " = " + literal);
      }
      values.put(key, value);
    });
    return values;
  }
}
