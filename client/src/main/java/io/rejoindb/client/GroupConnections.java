package io.rejoindb.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The connections that carry one group's calls: one per {@link TrafficClass} to the leader, opened
 * on first use, and those to former leaders, which stay open while they still deliver replies.
 */
final class GroupConnections {
  /** After this silence a connection is assumed broken. Above the server's hold time. */
  static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final IoContext context;
  private final int groupId;
  private final Consumer<Throwable> leaderFailureListener;
  private final Map<TrafficClass, Connection> leaderConnections = new EnumMap<>(TrafficClass.class);
  private final List<Connection> openConnections = new ArrayList<>();

  GroupConnections(IoContext context, int groupId, Consumer<Throwable> leaderFailureListener) {
    this.context = context;
    this.groupId = groupId;
    this.leaderFailureListener = leaderFailureListener;
  }

  Connection getOrOpen(TrafficClass trafficClass, ServerAddress leader) {
    Connection connection = leaderConnections.get(trafficClass);
    if (connection == null) {
      connection = new Connection(context, leader, this::onConnectionClosed);
      connection.open(context.identity().createHandshake(groupId));
      leaderConnections.put(trafficClass, connection);
      openConnections.add(connection);
    }
    return connection;
  }

  /** Sends {@code request} on an open connection to the leader, if there is one. */
  void sendIfConnected(Request request) {
    leaderConnections.values().stream()
        .findFirst()
        .ifPresent(connection -> connection.send(request));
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
      boolean isStale =
          leaderConnections.containsValue(connection)
              ? silenceNanos > SILENCE_TIMEOUT_NANOS
              : silenceNanos > ProbeDelay.MIN_NANOS || connection.getPendingCount() == 0;
      if (isStale) {
        connection.close(new IOException(connection.address + " does not answer"));
      }
    }
  }

  void visitCalls(Consumer<Call<?>> visitor) {
    openConnections.forEach(connection -> connection.visitCalls(visitor));
  }

  void closeAll() {
    leaderConnections.clear();
    List.copyOf(openConnections)
        .forEach(connection -> connection.close(new IOException("client closed")));
  }

  private void onConnectionClosed(Connection connection, Throwable cause) {
    openConnections.remove(connection);
    if (leaderConnections.values().remove(connection)) {
      leaderFailureListener.accept(cause);
    }
  }
}
