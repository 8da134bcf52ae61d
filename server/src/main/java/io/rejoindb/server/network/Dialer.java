package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.Purpose;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Dials each address that has no connection, with exponential back-off and jitter. */
final class Dialer {
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 1000;

  /** Receives the outcome of each attempt. */
  interface Listener {
    boolean isConnected(MemberAddress target);

    void onDialSucceeded(MemberAddress target, Channel channel);

    /** Reports a failure; {@code attemptCount} counts from the last stable connection. */
    void onDialFailed(MemberAddress target, Throwable cause, int attemptCount);
  }

  private static final class TargetState {
    int attemptCount;
    boolean dialing;

    /** Identifies the latest retry timer; an earlier one does nothing. */
    long timerNumber;

    boolean retryScheduled;
  }

  private final EventLoop eventLoop;
  private final PeerTransport transport;
  private final Listener listener;
  private final Map<MemberAddress, TargetState> targets = new HashMap<>();

  Dialer(EventLoop eventLoop, PeerTransport transport, Listener listener) {
    this.eventLoop = eventLoop;
    this.transport = transport;
    this.listener = listener;
  }

  /** Replaces the targets, and dials those that are neither connected nor backing off. */
  void setTargets(Set<MemberAddress> newTargets) {
    targets.keySet().retainAll(newTargets);
    for (MemberAddress target : newTargets) {
      TargetState state = targets.computeIfAbsent(target, _ -> new TargetState());
      if (!state.retryScheduled) {
        dialTarget(target, state);
      }
    }
  }

  /** Lets the next {@link #setTargets} dial {@code target} at once. */
  void resetBackoff(MemberAddress target) {
    TargetState state = targets.get(target);
    if (state != null) {
      state.attemptCount = 0;
      state.retryScheduled = false;
      state.timerNumber++;
    }
  }

  private void dialTarget(MemberAddress target, TargetState state) {
    if (state.dialing || targets.get(target) != state || listener.isConnected(target)) {
      return;
    }
    state.dialing = true;
    state.attemptCount++;
    CompletableFuture<Channel> connection = new CompletableFuture<>();
    connection.whenComplete((channel, failure) -> {
      state.dialing = false;
      scheduleRetry(target, state);
      if (failure == null) {
        listener.onDialSucceeded(target, channel);
      } else {
        listener.onDialFailed(target, failure, state.attemptCount);
      }
    });
    transport.connect(Purpose.CONSENSUS, target.name(), target.address(), connection);
  }

  /** Also follows a success, so that a connection that closes at once is not redialed in a loop. */
  private void scheduleRetry(MemberAddress target, TargetState state) {
    long limitMillis =
        Math.min(
            MAX_BACKOFF_MILLIS, MIN_BACKOFF_MILLIS << Math.clamp(state.attemptCount - 1, 0, 16));
    long timerNumber = ++state.timerNumber;
    state.retryScheduled = true;
    eventLoop.schedule(
        () -> {
          if (state.timerNumber == timerNumber) {
            state.retryScheduled = false;
            dialTarget(target, state);
          }
        },
        ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis),
        TimeUnit.MILLISECONDS);
  }
}
