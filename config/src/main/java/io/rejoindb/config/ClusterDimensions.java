package io.rejoindb.config;

/** The numbers of a {@link ClusterLayout}, which all processes of a cluster must agree on. */
public record ClusterDimensions(int groupCount, int groupSize, int witnessesPerGroup) {
  /** Returns the values with their keys in {@code cluster.toml}. */
  @Override
  public String toString() {
    return "groups = %d, group_size = %d, witnesses = %d"
        .formatted(groupCount, groupSize, witnessesPerGroup);
  }

  /** Returns the error for a file with these values, which {@code evidence} contradicts. */
  public ConfigException createMismatch(String evidence) {
    return new ConfigException(
        "%s has %s, but %s. [cluster] cannot change after init: restore its original values"
            .formatted(ClusterConfig.FILE_NAME, this, evidence));
  }
}
