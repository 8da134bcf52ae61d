package io.rejoindb.gateway.process;

import io.rejoindb.config.ConfigException;

/**
 * Divides a gateway's file descriptors between its clients and its connections to the replicas.
 *
 * @param optionalLimit the connections to replicas from which no optional one is opened
 */
record GatewayDescriptors(int clientCount, int optionalLimit) {
  /** For the ports, HTTP connections, reloads, topology loads and refused clients. */
  private static final int RESERVED_COUNT = 40;

  private static final int DESCRIPTORS_PER_LOOP = 3;

  /** Those that accept, serve HTTP and read messages. */
  private static final int OTHER_LOOP_COUNT = 3;

  private static final int RESP_VERSION_COUNT = 2;
  private static final int MIN_CLIENT_COUNT = 8;

  /** Covers further users and groups, standbys, probes and slow calls. */
  private static final int MAX_CONNECTIONS_PER_REQUIRED = 32;

  /** Throws a {@link ConfigException} if {@code limit} is too low for one user's connections. */
  static GatewayDescriptors divide(int limit, int openCount, int groupCount, int threadCount) {
    int requiredCount = groupCount * (threadCount * RESP_VERSION_COUNT + 1);
    int fixedCount =
        openCount + RESERVED_COUNT + DESCRIPTORS_PER_LOOP * (threadCount + OTHER_LOOP_COUNT);
    int sharedCount = limit - fixedCount;
    if (sharedCount < requiredCount + MIN_CLIENT_COUNT) {
      throw new ConfigException(
          "a gateway with %d threads and %d groups needs %d file descriptors, but has %d; raise the nofile limit, or lower --threads"
              .formatted(
                  threadCount, groupCount, fixedCount + requiredCount + MIN_CLIENT_COUNT, limit));
    }
    int upstreamCount =
        Math.clamp(sharedCount / 2, requiredCount, MAX_CONNECTIONS_PER_REQUIRED * requiredCount);
    return new GatewayDescriptors(sharedCount - upstreamCount, upstreamCount - requiredCount);
  }
}
