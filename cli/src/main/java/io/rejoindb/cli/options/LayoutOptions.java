package io.rejoindb.cli.options;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import picocli.CommandLine.Option;

/** The shape of the groups of a cluster that a command creates. */
public final class LayoutOptions {
  private static final String DEFAULT_CLUSTER_NAME = "orders";

  @Option(
      names = "--group-size",
      paramLabel = "3|5|7",
      description = "Data members per group (default: ${DEFAULT-VALUE}).")
  int groupSize = ClusterLayout.DEFAULT_GROUP_SIZE;

  @Option(
      names = "--witnesses",
      paramLabel = "0|1|2",
      description = "Witnesses per group (default: ${DEFAULT-VALUE}).")
  int witnessesPerGroup = ClusterLayout.DEFAULT_WITNESSES_PER_GROUP;

  public ClusterLayout createLayout(int groupCount) {
    return createLayout(DEFAULT_CLUSTER_NAME, groupCount);
  }

  public ClusterLayout createLayout(String clusterName, int groupCount) {
    try {
      return new ClusterLayout(clusterName, groupCount, groupSize, witnessesPerGroup);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
  }
}
