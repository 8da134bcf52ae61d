package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one group's calls to its presumed leader, and holds them while a {@link LeaderSearch} looks
 * for another. Confined to one I/O thread.
 */
final class GroupRouter implements LeaderSearch.Listener {
  /** Attempts of one call that follow a redirect or a closed connection without a backoff. */
  static final int IMMEDIATE_RETRY_COUNT = 3;

  /** Enough for the old and new addresses of seven members. */
  private static final int MAX_MEMBER_ADDRESSES = 16;

  private static final int MAX_BACKOFF_SHIFT = 8;
  private static final int MAX_OVERLOAD_RETRIES = 1024;

  /** Longer than an election. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  final LoadShedder shedder;
  final SlotRouter slotRouter;

  private final IoContext context;

  /** Slow calls have their own stream, because a token that others overtake needs a lookup. */
  private final TokenGenerator tokens;

  private final TokenGenerator slowCallTokens;
  private final int groupId;
  private final StandbyRefresher standbyRefresher;

  private final GroupConnections connections;
  private final CallQueue awaitingLeader;
  private final CallQueue inBackoff;

  /** Least recently reported first. */
  private final Set<ServerAddress> members = new LinkedHashSet<>();

  private volatile @Nullable ServerAddress leader;

  /** Whether {@link #leader} has served a call or probe. */
  private boolean isLeaderConfirmed;

  private @Nullable LeaderSearch search;
  private @Nullable Throwable routingFailure;

  /** The last success or confirmation of the leader, or the last time without a pending call. */
  private long progressNanos;

  /** The last stall or change of the leader. */
  private long disruptionNanos;

  private long successNanos;
  private boolean hasSucceeded;
  private boolean hasProgressed;
  private boolean isStalled;
  private long nextProbeNanos;
  private int seenClearCount;

  /** Lets the timer skip the idle groups, which in a large cluster are most. */
  private boolean isTickNeeded;

  GroupRouter(IoContext context, GroupLayout layout, SlotRouter slotRouter, LoadShedder shedder) {
    this.context = context;
    this.groupId = layout.groupId();
    this.slotRouter = slotRouter;
    this.connections = new GroupConnections(context, groupId, this::onLeaderFailed);
    this.standbyRefresher = new StandbyRefresher(context, connections);
    // The shedder has admitted these calls, by traffic class.
    this.awaitingLeader = new CallQueue(Integer.MAX_VALUE);
    this.inBackoff = new CallQueue(Integer.MAX_VALUE);
    this.shedder = shedder;
    this.tokens = new TokenGenerator(context.host().createUniqueId());
    this.slowCallTokens = new TokenGenerator(context.host().createUniqueId());
    this.nextProbeNanos = context.getNanos();
    this.progressNanos = nextProbeNanos;
    this.disruptionNanos = nextProbeNanos;
    this.successNanos = nextProbeNanos;
    this.leader = layout.members().isEmpty() ? null : layout.members().get(0);
  }

  static ServerAddress parseRedirect(Reply.SimpleError moved) {
    return ServerAddress.parse(moved.message().substring(moved.message().lastIndexOf(' ') + 1));
  }

  int getGroupId() {
    return groupId;
  }

  byte[] generateToken(Call<?> call) {
    return (call.isSlow ? slowCallTokens : tokens).generateToken();
  }

  long getNanos() {
    return context.getNanos();
  }

  ClusterIdentity getIdentity() {
    return context.identity();
  }

  /** Returns why the group has no known leader, or null if it has one. */
  @Nullable Throwable getRoutingFailure() {
    return leader == null ? routingFailure : null;
  }

  /** Thread-safe. */
  boolean hasEstablishedConnection() {
    return connections.hasEstablishedConnection();
  }

  /** Connects to the leader that {@code other}, this group's router on another thread, uses. */
  void connectLike(GroupRouter other) {
    ServerAddress address = other.leader;
    if (address != null && other.groupId == groupId && !hasEstablishedConnection()) {
      setLeader(address);
      connections.connectToLeader(address);
      isTickNeeded = true;
    }
  }

  void route(Call<?> call) {
    call.setRouter(this);
    hasProgressed |= !isTickNeeded;
    isTickNeeded = true;
    renewSessionsIfCleared();
    ServerAddress current = leader;
    if (current == null) {
      awaitingLeader.addOrFail(call);
      startSearch();
      return;
    }
    Connection connection = connections.selectConnection(call, current);
    connection.send(call);
    if (isLeaderConfirmed) {
      standbyRefresher.onCallSent(connection, call.startNanos);
    }
  }

  /** A connection that has checked a watermark keeps the result, although that is cleared. */
  private void renewSessionsIfCleared() {
    int clearCount = context.identity().getClearCount();
    if (clearCount != seenClearCount) {
      seenClearCount = clearCount;
      stopSearch();
      connections.renewSessions();
    }
  }

  void redirect(Call<?> call, ServerAddress source, Reply.SimpleError moved) {
    if (source.equals(leader)) {
      // Many redirects of one call mean that the members' hints form a cycle.
      setLeader(call.getFailedAttemptCount() <= IMMEDIATE_RETRY_COUNT ? findHint(moved) : null);
    }
    route(call);
  }

  private @Nullable ServerAddress findHint(Reply.SimpleError moved) {
    try {
      ServerAddress hint = parseRedirect(moved);
      onMemberHint(hint);
      return hint;
    } catch (IllegalArgumentException e) {
      routingFailure = e;
      return null;
    }
  }

  /** Retries {@code call} after an exponential backoff, or as soon as the leader changes. */
  void retryAfterBackoff(Call<?> call) {
    inBackoff.addOrFail(call);
    isTickNeeded = true;
    startSearchIfDue(context.getNanos());
    int attemptCount = call.getFailedAttemptCount();
    Runnable retry =
        () -> {
          if (call.getFailedAttemptCount() == attemptCount && inBackoff.remove(call)) {
            // A new slot map may have arrived, and a group without a quorum redirects nothing.
            (call.groupId == null ? slotRouter.getRouter(call.slot) : this).route(call);
          }
        };
    long backoffMillis = 1L << Math.min(attemptCount, MAX_BACKOFF_SHIFT);
    context.scheduleTask(TimeUnit.MILLISECONDS.toNanos(backoffMillis), retry);
  }

  /** A brief overload is retried. In a lasting one, retries would multiply the load. */
  boolean canRetryOverload() {
    return context.settings().isProxy()
        || (!shedder.isShedding() && inBackoff.getSize() < MAX_OVERLOAD_RETRIES);
  }

  /** Returns whether calls have been pending for a second without a sign of a working leader. */
  boolean isStalled() {
    return isStalled;
  }

  boolean isProxy() {
    return context.settings().isProxy();
  }

  /** Returns whether a call from {@code nanos} waits for other calls, and not for a leader. */
  boolean hasServedSince(long nanos) {
    return !isProxy()
        && successNanos - nanos > 0
        && context.getNanos() - disruptionNanos >= STALL_NANOS
        && context.getNanos() - progressNanos < STALL_NANOS;
  }

  void onCallSucceeded(ServerAddress source) {
    hasSucceeded = true;
    hasProgressed = true;
    if (!isLeaderConfirmed && source.equals(leader)) {
      confirmLeader(source);
    }
    if (search != null && source.equals(leader)) {
      context.probeDelay().recordNeedlessProbe(context.getNanos());
      postponeSearch();
    }
  }

  private void confirmLeader(ServerAddress address) {
    isLeaderConfirmed = true;
    context.identity().knownServers.recordLeader(groupId, address);
  }

  void addMembers(List<ServerAddress> addresses) {
    addresses.forEach(this::onMemberHint);
  }

  /** A connected leader that another member follows is only slow, as with a large upload. */
  @Override
  public void onLeaderHint(ServerAddress address) {
    hasProgressed |= address.equals(leader) && connections.isLeaderConnected();
    onMemberHint(address);
  }

  private void onMemberHint(ServerAddress address) {
    members.remove(address);
    members.add(address);
    if (search != null) {
      search.addMember(address);
    }
    if (members.size() > MAX_MEMBER_ADDRESSES) {
      ServerAddress oldest = members.iterator().next();
      members.remove(oldest);
      if (search != null) {
        search.removeMember(oldest);
      }
    }
  }

  @Override
  public void onLeaderFound(ServerAddress address) {
    postponeSearch();
    routingFailure = null;
    setLeader(address);
    confirmLeader(address);
    connections.closeStaleConnections(context.getNanos());
  }

  @Override
  public void onProbeFailed(Throwable cause) {
    if (cause instanceof ErrorReplyException rejection) {
      routingFailure = rejection;
      if (rejection.getCode().equals("ROLLEDBACK")) {
        awaitingLeader.drainTo(call -> call.fail(rejection));
      }
    } else if (routingFailure == null) {
      routingFailure = cause;
    }
  }

  private void onLeaderFailed(Throwable cause) {
    routingFailure = cause;
    // The standby holds calls during the election, and redirects them if it does not win.
    Connection standby = connections.findStandbyConnection(leader);
    setLeader(standby == null ? null : standby.address);
  }

  private void setLeader(@Nullable ServerAddress address) {
    if (address != null && address.equals(leader)) {
      return;
    }
    leader = address;
    isLeaderConfirmed = false;
    disruptionNanos = context.getNanos();
    stopSearch(); // It would never probe the former leader.
    connections.onLeaderChanged();
    shedder.onLeaderChanged(context.getNanos());
    if (address != null) {
      awaitingLeader.drainTo(this::route);
      inBackoff.drainTo(this::route);
    }
  }

  private void startSearchIfDue(long nowNanos) {
    if (nowNanos - nextProbeNanos >= 0
        && (isStalled || context.identity().connectionBudget.allowsOptionalConnection())) {
      startSearch();
    }
  }

  private void startSearch() {
    if (search == null) {
      search = new LeaderSearch(context, groupId, leader, this);
      search.start(members, connections.findStandbyConnection(leader));
    }
  }

  private void postponeSearch() {
    long nowNanos = context.getNanos();
    stopSearch();
    nextProbeNanos = nowNanos + context.probeDelay().getNanos(nowNanos);
  }

  private void stopSearch() {
    if (search != null) {
      search.stop();
      search = null;
    }
  }

  /** Runs the timers, and returns whether they must run again even if no new call arrives. */
  boolean runTick(long nowNanos) {
    isTickNeeded = isTickNeeded && checkConnections(nowNanos);
    disruptionNanos = isStalled ? nowNanos : disruptionNanos;
    successNanos = hasSucceeded ? nowNanos : successNanos;
    hasSucceeded = false;
    progressNanos = hasProgressed || !isTickNeeded ? nowNanos : progressNanos;
    hasProgressed = false;
    isStalled = nowNanos - progressNanos >= STALL_NANOS;
    if (context.settings().isProxy()) {
      return isTickNeeded;
    }
    shedder.updateLimit(nowNanos);
    return isTickNeeded || shedder.isShedding();
  }

  /** Returns whether calls are pending. */
  private boolean checkConnections(long nowNanos) {
    connections.closeStaleConnections(nowNanos);
    hasProgressed |= connections.hasRunningCall(nowNanos);
    long probeDelayNanos = context.probeDelay().getNanos(nowNanos);
    if (connections.isLeaderSilent(nowNanos, probeDelayNanos)) {
      startSearchIfDue(nowNanos);
    }
    boolean hasCalls =
        connections.hasPendingRequests() || !awaitingLeader.isEmpty() || !inBackoff.isEmpty();
    if (!hasCalls) {
      stopSearch();
    } else if (search != null && search.needsAddresses(nowNanos, 2 * probeDelayNanos)) {
      search.closeSilentConnections(nowNanos, GroupConnections.SILENCE_TIMEOUT_NANOS);
      slotRouter.requestTopology();
    }
    return hasCalls;
  }

  void drainWaitingCalls(Consumer<Call<?>> consumer) {
    awaitingLeader.drainTo(consumer);
  }

  void removeDoneCalls() {
    awaitingLeader.removeDoneCalls();
    inBackoff.removeDoneCalls();
    connections.removeDoneCalls();
  }

  void close() {
    stopSearch();
    connections.closeAll();
  }
}
