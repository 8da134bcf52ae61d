package io.rejoindb.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections that carry one group's calls: one per {@link TrafficClass} to the leader, opened
 * on first use; idle ones to its standby; and those to former leaders, which stay open while they
 * still deliver replies.
 */
final class GroupConnections {
  /** After this silence a connection is assumed broken. Above the server's hold time. */
  static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final IoContext context;
  private final int groupId;
  private final Consumer<Throwable> leaderFailureListener;
  private final Map<TrafficClass, Connection> leaderConnections = new EnumMap<>(TrafficClass.class);
  private final Map<TrafficClass, Connection> standbyConnections =
      new EnumMap<>(TrafficClass.class);
  private final List<Connection> openConnections = new ArrayList<>();

  GroupConnections(IoContext context, int groupId, Consumer<Throwable> leaderFailureListener) {
    this.context = context;
    this.groupId = groupId;
    this.leaderFailureListener = leaderFailureListener;
  }

  Connection getOrOpen(TrafficClass trafficClass, ServerAddress leader) {
    Connection connection = leaderConnections.get(trafficClass);
    if (connection != null) {
      return connection;
    }
    connection = standbyConnections.get(trafficClass);
    if (connection != null && connection.address.equals(leader)) {
      standbyConnections.remove(trafficClass);
      // The watermark has advanced since the handshake. A mismatch fails the calls that follow.
      connection.sendWithPriority(
          Request.createInternal(context.identity().createSessionRequest(groupId), reply -> {}));
    } else {
      connection = openConnection(leader);
    }
    leaderConnections.put(trafficClass, connection);
    return connection;
  }

  /**
   * Opens a connection to {@code standby} for each one with calls to the leader, unless it exists.
   */
  void connectToStandby(ServerAddress standby) {
    for (TrafficClass trafficClass : leaderConnections.keySet()) {
      Connection connection = standbyConnections.get(trafficClass);
      if (trafficClass != TrafficClass.REFRESH
          && (connection == null || !connection.address.equals(standby))) {
        standbyConnections.put(trafficClass, openConnection(standby));
      }
    }
  }

  /** Returns an established connection to the standby, unless that is {@code leader}. */
  @Nullable Connection findStandbyConnection(@Nullable ServerAddress leader) {
    for (Connection connection : standbyConnections.values()) {
      if (connection.isEstablished() && !connection.address.equals(leader)) {
        return connection;
      }
    }
    return null;
  }

  private Connection openConnection(ServerAddress address) {
    Connection connection = new Connection(context, address, this::onConnectionClosed);
    connection.open(context.identity().createHandshake(groupId, context.settings().version()));
    // After this request, a leader that hands over redirects at once, and a standby holds calls
    // that arrive before it knows of the change.
    connection.send(Request.createInternal(GroupRefresher.STANDBY_REQUEST, reply -> {}));
    openConnections.add(connection);
    return connection;
  }

  /** Prefers the fewest pending requests, and then the latest progress. */
  Optional<Connection> findLeaderConnection() {
    long nowNanos = context.getNanos();
    return leaderConnections.values().stream()
        .min(
            Comparator.comparingInt(Connection::getPendingCount)
                .thenComparingLong(connection -> nowNanos - connection.getLastProgressNanos()));
  }

  /**
   * Returns a connection to {@code leader} without a backlog of calls, and opens one if necessary.
   */
  Connection selectRefreshConnection(ServerAddress leader) {
    TrafficClass spareClass =
        leaderConnections.containsKey(TrafficClass.READ) ? TrafficClass.REFRESH : TrafficClass.READ;
    return leaderConnections.values().stream()
        .filter(connection -> !connection.hasBacklog())
        .findFirst()
        .orElseGet(() -> getOrOpen(spareClass, leader));
  }

  void onLeaderChanged() {
    leaderConnections.clear();
  }

  boolean hasPendingRequests() {
    for (Connection connection : openConnections) {
      if (connection.getPendingCount() > 0) {
        return true;
      }
    }
    return false;
  }

  boolean isLeaderSilent(long nowNanos, long delayNanos) {
    for (Connection connection : leaderConnections.values()) {
      if (connection.getSilenceNanos(nowNanos) > delayNanos) {
        return true;
      }
    }
    return false;
  }

  /** Closes silent connections, which retries their calls, and idle ones to former leaders. */
  void closeStaleConnections(long nowNanos) {
    for (Connection connection : List.copyOf(openConnections)) {
      long silenceNanos = connection.getSilenceNanos(nowNanos);
      boolean isCurrent =
          leaderConnections.containsValue(connection)
              || standbyConnections.containsValue(connection);
      boolean isStale =
          isCurrent
              ? silenceNanos > SILENCE_TIMEOUT_NANOS
                  && silenceNanos > SILENCE_TIMEOUT_NANOS + connection.getUploadAllowanceNanos()
              : silenceNanos > ProbeDelay.MIN_NANOS || connection.getPendingCount() == 0;
      if (isStale) {
        connection.close(new IOException(connection.address + " does not answer"));
      }
    }
  }

  void removeDoneCalls() {
    openConnections.forEach(Connection::removeDoneCalls);
  }

  void closeAll() {
    leaderConnections.clear();
    List.copyOf(openConnections)
        .forEach(connection -> connection.close(new IOException("client closed")));
  }

  private void onConnectionClosed(Connection connection, Throwable cause) {
    openConnections.remove(connection);
    standbyConnections.values().remove(connection);
    // A leader at its connection limit refuses that of a refresh, and still serves the other.
    if (leaderConnections.values().remove(connection)
        && (leaderConnections.isEmpty() || connection.hasCalls())) {
      leaderFailureListener.accept(cause);
    }
  }
}
