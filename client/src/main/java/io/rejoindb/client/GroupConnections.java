package io.rejoindb.client;

import io.rejoindb.resp.ProgressMessages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections that carry one group's calls: those to the leader, as many idle ones to its
 * standby, and those to former leaders, which stay open while they still deliver replies.
 *
 * <p>All calls share one connection to the leader. Replies arrive in request order, so a further
 * one is opened once reads and writes delay each other, and for calls that are marked as slow. It
 * is optional: if the leader refuses it, its calls use the shared one. It closes when idle.
 *
 * <p>A connection whose oldest request turns out to be slow is <em>detached</em>: its later calls
 * move to another one, and it is reused once it has delivered its replies.
 */
final class GroupConnections {
  /** After this silence a connection is assumed broken. Above the server's hold time. */
  static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** So many calls within one interval, each behind one of the other class, are a backlog too. */
  private static final int MAX_DELAYED_CALL_COUNT = 8;

  private static final long DELAY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REOPEN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_DETACHED_COUNT = 16;

  /** The calls that are expected to be slow leave the other detached connections to the rest. */
  private static final int MAX_DETACHED_COUNT_FOR_SLOW_CALLS = 8;

  /** Calls that have moved this often are among many slow ones, which new calls must not follow. */
  private static final int MAX_MOVE_COUNT = 2;

  /** What a connection to the leader carries. */
  private enum Role {
    SHARED,
    /** The calls of {@link #separateClass}. */
    SEPARATE,
    SLOW_CALLS
  }

  private final IoContext context;
  private final int groupId;
  private final Consumer<Throwable> leaderFailureListener;
  private final Map<Role, Connection> leaderConnections = new EnumMap<>(Role.class);
  private final List<Connection> detachedConnections = new ArrayList<>();
  private final List<Connection> standbyConnections = new ArrayList<>();
  private final List<Connection> openConnections = new ArrayList<>();

  private volatile boolean hasEstablishedConnection;
  private TrafficClass separateClass = TrafficClass.READ;
  private boolean isDetachedCheckScheduled;
  private int delayedCallCount;
  private long delayIntervalStartNanos;

  /** No optional connection is opened before this time. */
  private long nextOpenNanos;

  GroupConnections(IoContext context, int groupId, Consumer<Throwable> leaderFailureListener) {
    this.context = context;
    this.groupId = groupId;
    this.leaderFailureListener = leaderFailureListener;
    this.delayIntervalStartNanos = context.getNanos();
    this.nextOpenNanos = delayIntervalStartNanos;
  }

  /** Returns the connection to {@code leader} for {@code call}, which it may have just opened. */
  Connection selectConnection(Call<?> call, ServerAddress leader) {
    Role role = selectRole(call);
    Connection connection = leaderConnections.get(role);
    if (connection == null) {
      connection = takeOrOpenConnection(leader);
      leaderConnections.put(role, connection);
      if (role != Role.SHARED) {
        scheduleIdleCheck(role, connection);
      }
    }
    return connection;
  }

  private Role selectRole(Call<?> call) {
    Connection shared = leaderConnections.get(Role.SHARED);
    if (call.isSlow || call.getMoveCount() >= MAX_MOVE_COUNT || mayWaitForLock(call)) {
      return leaderConnections.containsKey(Role.SLOW_CALLS) || mayOpenOptionalConnection()
          ? Role.SLOW_CALLS
          : Role.SHARED;
    }
    TrafficClass trafficClass = call.getTrafficClass();
    if (leaderConnections.containsKey(Role.SEPARATE)) {
      return trafficClass == separateClass ? Role.SEPARATE : Role.SHARED;
    }
    if (shared != null
        && shared.hasCalls(trafficClass.getOther())
        && (shared.hasBacklog() || countDelayedCall() >= MAX_DELAYED_CALL_COUNT)
        && mayOpenOptionalConnection()) {
      separateClass = trafficClass;
      return Role.SEPARATE;
    }
    return Role.SHARED;
  }

  /** Each write that waits for the slot of a slow one would block a further connection. */
  private boolean mayWaitForLock(Call<?> call) {
    return !detachedConnections.isEmpty()
        && call.getTrafficClass() == TrafficClass.WRITE
        && detachedConnections.stream().anyMatch(each -> each.isBlockedByWrite(call.slot));
  }

  private void onConnectionBlocked(Connection connection) {
    int maxCount =
        connection.equals(leaderConnections.get(Role.SLOW_CALLS))
            ? MAX_DETACHED_COUNT_FOR_SLOW_CALLS
            : MAX_DETACHED_COUNT;
    boolean hasReplacement =
        findIdleConnection() != null
            || (detachedConnections.size() < maxCount && mayOpenOptionalConnection());
    if (hasReplacement && leaderConnections.values().remove(connection)) {
      detachedConnections.add(connection);
      scheduleDetachedCheck();
      connection.removeBlockedCalls().forEach(Call::moveToOtherConnection);
    }
  }

  private @Nullable Connection findIdleConnection() {
    return detachedConnections.stream()
        .filter(connection -> connection.getPendingCount() == 0)
        .findFirst()
        .orElse(null);
  }

  /** The router's timer runs only while calls are pending. */
  private void scheduleDetachedCheck() {
    if (!isDetachedCheckScheduled && !detachedConnections.isEmpty()) {
      isDetachedCheckScheduled = true;
      context.scheduleTask(
          IDLE_TIMEOUT_NANOS,
          () -> {
            isDetachedCheckScheduled = false;
            closeStaleConnections(context.getNanos());
            scheduleDetachedCheck();
          });
    }
  }

  /** Returns the number of delayed calls in the current interval, including this one. */
  private int countDelayedCall() {
    long nowNanos = context.getNanos();
    if (nowNanos - delayIntervalStartNanos >= DELAY_INTERVAL_NANOS) {
      delayIntervalStartNanos = nowNanos;
      delayedCallCount = 0;
    }
    return ++delayedCallCount;
  }

  private boolean mayOpenOptionalConnection() {
    return context.getNanos() - nextOpenNanos >= 0
        && context.identity().connectionBudget.allowsOptionalConnection();
  }

  private Connection takeOrOpenConnection(ServerAddress leader) {
    Connection idle = findIdleConnection();
    if (idle != null) {
      detachedConnections.remove(idle);
      return idle;
    }
    if (standbyConnections.isEmpty() || !standbyConnections.get(0).address.equals(leader)) {
      return openConnection(leader);
    }
    Connection promoted = standbyConnections.remove(0);
    // The watermark has advanced since the handshake. A mismatch fails the calls that follow.
    renewSession(promoted);
    return promoted;
  }

  void renewSessions() {
    openConnections.forEach(this::renewSession);
  }

  private void renewSession(Connection connection) {
    connection.send(
        Request.createInternal(context.identity().createSessionRequest(groupId), reply -> {}));
  }

  private void scheduleIdleCheck(Role role, Connection connection) {
    context.scheduleTask(IDLE_TIMEOUT_NANOS, () -> checkIdleness(role, connection));
  }

  private void checkIdleness(Role role, Connection connection) {
    if (!connection.equals(leaderConnections.get(role))) {
      return;
    }
    long nowNanos = context.getNanos();
    if (connection.getPendingCount() > 0
        || nowNanos - connection.getLastProgressNanos() < IDLE_TIMEOUT_NANOS) {
      scheduleIdleCheck(role, connection);
      return;
    }
    leaderConnections.remove(role);
    trimStandbyConnections();
    closeStaleConnections(nowNanos);
  }

  /** Keeps as many connections to {@code standby} as there are to the leader. */
  void connectToStandby(ServerAddress standby) {
    standbyConnections.removeIf(connection -> !connection.address.equals(standby));
    trimStandbyConnections();
    while (standbyConnections.size() < leaderConnections.size()
        && context.identity().connectionBudget.allowsOptionalConnection()) {
      standbyConnections.add(openConnection(standby));
    }
  }

  private void trimStandbyConnections() {
    while (standbyConnections.size() > Math.max(1, leaderConnections.size())) {
      standbyConnections.remove(standbyConnections.size() - 1);
    }
  }

  /** Returns an established connection to the standby, unless that is {@code leader}. */
  @Nullable Connection findStandbyConnection(@Nullable ServerAddress leader) {
    for (Connection connection : standbyConnections) {
      if (connection.isEstablished() && !connection.address.equals(leader)) {
        return connection;
      }
    }
    return null;
  }

  private Connection openConnection(ServerAddress address) {
    Connection connection = new Connection(context, address, this::onConnectionClosed);
    connection.setBlockListener(this::onConnectionBlocked);
    connection.open(context.identity().createHandshake(groupId, context.settings()));
    // After this request, a leader that hands over redirects at once, and a standby holds calls
    // that arrive before it knows of the change.
    connection.send(
        Request.createInternal(StandbyRefresher.STANDBY_REQUEST, reply -> updateEstablishedFlag()));
    openConnections.add(connection);
    return connection;
  }

  private void updateEstablishedFlag() {
    hasEstablishedConnection = openConnections.stream().anyMatch(Connection::isEstablished);
  }

  /** Thread-safe. */
  boolean hasEstablishedConnection() {
    return hasEstablishedConnection;
  }

  /** Opens the shared connection ahead of the first call. */
  void connectToLeader(ServerAddress leader) {
    leaderConnections.computeIfAbsent(Role.SHARED, role -> takeOrOpenConnection(leader));
  }

  void onLeaderChanged() {
    leaderConnections.clear();
    detachedConnections.clear();
  }

  boolean hasPendingRequests() {
    for (Connection connection : openConnections) {
      if (connection.getPendingCount() > 0) {
        return true;
      }
    }
    return false;
  }

  boolean isLeaderConnected() {
    return leaderConnections.values().stream().anyMatch(Connection::isEstablished);
  }

  boolean isLeaderSilent(long nowNanos, long delayNanos) {
    for (Connection connection : leaderConnections.values()) {
      if (connection.getSilenceNanos(nowNanos) > delayNanos) {
        return true;
      }
    }
    for (Connection connection : detachedConnections) {
      if (connection.getSilenceNanos(nowNanos) > delayNanos + ProgressMessages.INTERVAL_NANOS) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the leader has lately shown that it works on a slow call. */
  boolean hasRunningCall(long nowNanos) {
    for (Connection connection : openConnections) {
      if (connection.isBlocked()
          && connection.getSilenceNanos(nowNanos) < ProgressMessages.INTERVAL_NANOS) {
        return true;
      }
    }
    return false;
  }

  /** Closes silent connections, which retries their calls, and idle ones to former leaders. */
  void closeStaleConnections(long nowNanos) {
    for (Connection connection : List.copyOf(openConnections)) {
      if (detachedConnections.contains(connection) && isUnused(connection, nowNanos)) {
        // This also ends a request whose call has timed out.
        detachedConnections.remove(connection);
        connection.close(new IOException("the connection is no longer used"));
        continue;
      }
      long silenceNanos = connection.getSilenceNanos(nowNanos);
      boolean isCurrent =
          leaderConnections.containsValue(connection)
              || standbyConnections.contains(connection)
              || detachedConnections.contains(connection);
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

  private static boolean isUnused(Connection connection, long nowNanos) {
    return connection.isBlocked()
        ? !connection.hasIncompleteCall()
        : connection.getPendingCount() == 0
            && nowNanos - connection.getLastProgressNanos() >= IDLE_TIMEOUT_NANOS;
  }

  void removeDoneCalls() {
    openConnections.forEach(Connection::removeDoneCalls);
  }

  void closeAll() {
    onLeaderChanged();
    List.copyOf(openConnections)
        .forEach(connection -> connection.close(new IOException("client closed")));
  }

  private void onConnectionClosed(Connection connection, Throwable cause) {
    openConnections.remove(connection);
    standbyConnections.remove(connection);
    updateEstablishedFlag();
    if (connection.wasEstablished()) {
      context.wakeListeners().wakeGroup(groupId);
    }
    if (detachedConnections.remove(connection) && connection.hasCalls()) {
      leaderFailureListener.accept(cause);
    }
    if (!leaderConnections.values().remove(connection)) {
      return;
    }
    if (leaderConnections.isEmpty()
        && !connection.wasEstablished()
        && !detachedConnections.isEmpty()) {
      leaderConnections.put(Role.SHARED, detachedConnections.remove(0));
    }
    if (leaderConnections.isEmpty() || (connection.wasEstablished() && connection.hasCalls())) {
      leaderFailureListener.accept(cause);
      return;
    }
    // A leader at its connection limit refuses a further one, and still serves the others.
    nextOpenNanos = context.getNanos() + REOPEN_DELAY_NANOS;
    if (!leaderConnections.containsKey(Role.SHARED)) {
      Role remainingRole = leaderConnections.keySet().iterator().next();
      leaderConnections.put(Role.SHARED, leaderConnections.remove(remainingRole));
    }
  }
}
