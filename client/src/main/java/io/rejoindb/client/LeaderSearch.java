package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's leader by sending a linearizable read to its members. Only the leader can answer
 * it, so a silent member or a stale redirect delays nothing.
 *
 * <p>A silent leader, the <em>suspect</em>, is usually only slow, and all its clients notice at the
 * same time. Such a search therefore spares the suspect, starts with the standby, and repeats its
 * probes slowly. Without a suspect, all members are probed at once.
 */
final class LeaderSearch {
  /** Receives the results of probes. */
  interface Listener {
    void onLeaderFound(ServerAddress leader);

    /** A member has redirected a probe to {@code address}. */
    void onLeaderHint(ServerAddress address);

    void onProbeFailed(Throwable cause);
  }

  /** It has no key, so that it does not depend on the slots that the group owns. */
  private static final byte[][] PROBE_REQUEST = Arguments.encodeAll("DBSIZE");

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The pause between probes of one member, as a fraction of the search's duration so far. */
  private static final int BACKOFF_DIVISOR = 2;

  /** With a suspect, the least pause between probes of one member, and before the next member. */
  private static final long SUSPECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After this long, the members that answer may be the only ones that have kept their address. */
  private static final long ADDRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final IoContext context;
  private final int groupId;

  private final Listener listener;
  private final long startNanos;
  private final Map<ServerAddress, Connection> connections = new HashMap<>();
  private final @Nullable ServerAddress suspect;
  private final List<ServerAddress> unprobedMembers = new ArrayList<>();

  /** The group's connection to its standby, which the search uses but does not close. */
  private @Nullable Connection standby;

  private @Nullable ServerAddress lastHint;
  private boolean isStopped;

  LeaderSearch(IoContext context, int groupId, @Nullable ServerAddress suspect, Listener listener) {

    this.suspect = suspect;
    this.context = context;
    this.groupId = groupId;

    this.listener = listener;
    this.startNanos = context.getNanos();
  }

  void start(Collection<ServerAddress> members, @Nullable Connection standbyConnection) {
    standby = standbyConnection;
    if (standbyConnection != null) {
      connections.put(standbyConnection.address, standbyConnection);
      sendProbe(standbyConnection);
    }
    if (suspect == null) {
      members.forEach(this::addMember);
    } else {
      unprobedMembers.addAll(members);
      unprobedMembers.remove(suspect);
      unprobedMembers.removeAll(connections.keySet());
      Collections.shuffle(unprobedMembers, context.host().getRandom());
      if (standbyConnection == null) {
        addNextMember();
      } else {
        scheduleNextMember();
      }
    }
  }

  private void addNextMember() {
    if (!isStopped && !unprobedMembers.isEmpty()) {
      addMember(unprobedMembers.remove(0));
      scheduleNextMember();
    }
  }

  private void scheduleNextMember() {
    context.scheduleTask(SUSPECT_INTERVAL_NANOS, this::addNextMember);
  }

  /** Returns whether a new slot map may help. A member that is reachable redirects by itself. */
  boolean needsAddresses(long nowNanos, long connectTimeoutNanos) {
    boolean hasReachedMember = connections.values().stream().anyMatch(Connection::isEstablished);
    return getDurationNanos(nowNanos)
        > (hasReachedMember ? ADDRESS_TIMEOUT_NANOS : connectTimeoutNanos);
  }

  private long getDurationNanos(long nowNanos) {
    return nowNanos - startNanos;
  }

  void addMember(ServerAddress address) {
    if (standby != null && standby.isClosed()) {
      connections.remove(standby.address, standby);
    }
    if (!isStopped && !address.equals(suspect) && !connections.containsKey(address)) {
      connect(address);
    }
  }

  void removeMember(ServerAddress address) {
    Connection connection = connections.remove(address);
    if (connection != null && !connection.equals(standby)) {
      connection.close(new IOException("probe of " + address + " cancelled"));
    }
  }

  void stop() {
    isStopped = true;
    List.copyOf(connections.keySet()).forEach(this::removeMember);
  }

  /** Reconnects to members that have not answered for {@code timeoutNanos}. */
  void closeSilentConnections(long nowNanos, long timeoutNanos) {
    for (Connection connection : List.copyOf(connections.values())) {
      if (connection.getSilenceNanos(nowNanos) > timeoutNanos) {
        connection.close(new IOException(connection.address + " does not answer"));
      }
    }
  }

  private void connect(ServerAddress address) {
    Connection connection = new Connection(context, address, this::onConnectionClosed);
    connections.put(address, connection);
    connection.open(context.identity().createHandshake(groupId, context.settings()));
    sendProbe(connection);
  }

  private void sendProbe(Connection connection) {
    connection.send(Request.createInternal(PROBE_REQUEST, reply -> onReply(connection, reply)));
  }

  private void onReply(Connection connection, Reply reply) {
    if (!(reply instanceof Reply.SimpleError error)) {
      listener.onLeaderFound(connection.address);
      return;
    }
    scheduleProbe(connection, () -> repeatProbe(connection));
    if (error.code().equals("MOVED")) {
      followHint(GroupRouter.parseRedirect(error));
    } else if (!isStopped) {
      listener.onProbeFailed(new ErrorReplyException(error));
    }
  }

  /** A member that is named for the first time is probed at once, even if it is in a backoff. */
  private void followHint(ServerAddress hint) {
    Connection connection = connections.get(hint);
    if (!hint.equals(lastHint) && connection != null && connection.isClosed()) {
      connect(hint);
    }
    lastHint = hint;
    listener.onLeaderHint(hint);
  }

  private void repeatProbe(Connection connection) {
    if (!connection.isClosed()) {
      sendProbe(connection);
    }
  }

  private void onConnectionClosed(Connection connection, Throwable cause) {
    if (isCurrent(connection)) {
      scheduleProbe(connection, () -> connect(connection.address));
      listener.onProbeFailed(cause);
    }
  }

  private void scheduleProbe(Connection connection, Runnable probe) {
    long minBackoffNanos = suspect == null ? MIN_BACKOFF_NANOS : SUSPECT_INTERVAL_NANOS;
    long backoffNanos =
        Math.min(getDurationNanos(context.getNanos()) / BACKOFF_DIVISOR, MAX_BACKOFF_NANOS);
    long pauseNanos =
        Math.max(
            Math.max(minBackoffNanos, backoffNanos),
            context.probeBudget().beginPause(context.host().getRandom()));
    Runnable task =
        () -> {
          context.probeBudget().endPause();
          if (isCurrent(connection)) {
            probe.run();
          }
        };
    context.scheduleTask(pauseNanos, task);
  }

  private boolean isCurrent(Connection connection) {
    return connection.equals(connections.get(connection.address));
  }
}
