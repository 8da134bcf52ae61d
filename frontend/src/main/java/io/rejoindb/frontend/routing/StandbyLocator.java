package io.rejoindb.frontend.routing;

import io.netty.channel.EventLoop;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.frontend.state.LocalReplica;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.routing.LeaderLocator;
import io.rejoindb.resp.Reply;
import io.rejoindb.transport.NettyTaskLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Routes one connection. A client that has sent {@code RJ.STANDBY} is connected to the standby, so
 * during a leader change its requests wait there, where they will be executed.
 */
public final class StandbyLocator implements LeaderLocator {
  /** After this time, the standby has probably failed to take over. */
  private static final long MAX_HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The client can learn of the leader's end that much earlier than the standby. */
  private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MIN_HOLD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TopologyLocator topology;
  private final ClientState client;
  private final TaskLoop loop;
  private final Runnable onHoldEnded;
  private long nextHoldNanos;
  private boolean isHolding;

  public StandbyLocator(
      TopologyLocator topology, ClientState client, EventLoop eventLoop, Runnable onHoldEnded) {
    this.topology = topology;
    this.client = client;
    this.loop = new NettyTaskLoop(eventLoop);
    nextHoldNanos = loop.getNanos();
    this.onHoldEnded = onHoldEnded;
  }

  @Override
  public @Nullable IntFunction<Reply> findRedirection() {
    IntFunction<Reply> redirection = topology.findRedirection();
    LocalReplica replica = client.getContext().replica();
    StandbyHint standby = client.followsStandby() ? replica.findStandby() : null;
    if (standby == null) {
      return redirection;
    }
    if (standby.isSelf()) {
      return redirection != null && holdBriefly() ? null : redirection;
    }
    boolean isHandingOver =
        redirection == null
            && replica.findSession() == null
            && client.getContext().handover().getNanosSinceServing() < MAX_HANDOVER_NANOS;
    return isHandingOver ? topology.createRedirection(standby.address()) : redirection;
  }

  @Override
  public Duration getHoldTimeout() {
    return topology.getHoldTimeout();
  }

  @Override
  public Reply createNoLeaderError() {
    return topology.createNoLeaderError();
  }

  @Override
  public void onHoldStarted() {
    topology.onHoldStarted();
  }

  /** Starts a hold unless one has just ended, and returns whether one lasts. */
  private boolean holdBriefly() {
    if (!isHolding && loop.getNanos() - nextHoldNanos >= 0) {
      isHolding = true;
      loop.scheduleTask(HOLD_NANOS, this::endHold);
    }
    return isHolding;
  }

  private void endHold() {
    isHolding = false;
    nextHoldNanos = loop.getNanos() + MIN_HOLD_INTERVAL_NANOS;
    onHoldEnded.run();
  }
}
