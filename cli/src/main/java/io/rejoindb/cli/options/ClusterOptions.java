package io.rejoindb.cli.options;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.GroupId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that talks to a running cluster. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClusterOptions {
  @Mixin public ConfigOption configOption;

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "An address file to use instead of the configured one.")
  public @Nullable Path addressFile;

  @Option(
      names = "--request-timeout",
      paramLabel = "DURATION",
      description = "After how long a silent process counts as unreachable (default: 1s).")
  Duration requestTimeout = AdminClient.DEFAULT_STATUS_TIMEOUT;

  public AdminClient openClient() {
    if (requestTimeout.isZero() || requestTimeout.toHours() > 0) {
      throw new ConfigException("--request-timeout must be above 0ms and below 1h");
    }
    return AdminClient.open(configOption.loadConfig(), addressFile, requestTimeout);
  }

  /** Returns {@code groups} without duplicates, after checking that they exist. */
  public static List<GroupId> checkGroups(AdminClient client, List<GroupId> groups) {
    return checkGroups(client, "--group", groups);
  }

  public static List<GroupId> checkGroups(
      AdminClient client, String optionName, List<GroupId> groups) {
    ClusterLayout layout = client.getConfig().getLayout();
    for (GroupId group : groups) {
      if (layout.isRemoved(group)) {
        throw new ConfigException("group " + group + " was removed");
      }
      if (!layout.hasGroup(group)) {
        throw new ConfigException(
            optionName
                + " must be from 0 to "
                + (layout.getGroupIdLimit() - 1)
                + ", but is "
                + group);
      }
    }
    return groups.stream().distinct().toList();
  }
}
