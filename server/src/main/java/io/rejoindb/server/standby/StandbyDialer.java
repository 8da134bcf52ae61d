package io.rejoindb.server.standby;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.transport.PeerConnector;
import io.rejoindb.transport.Purpose;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps one connection from a serving leader to its standby. Confined to the core's event loop. */
public final class StandbyDialer {
  private static final long RETRY_DELAY_MILLIS = 1_000;

  /** Opens an authenticated connection, like {@link PeerConnector#connect}. */
  public interface Connector {
    CompletableFuture<Channel> connect(Purpose purpose, MemberName name, Address address);
  }

  private final EventLoop eventLoop;
  private final Connector connector;
  private final BiConsumer<StandbyHint, Channel> onConnected;
  private @Nullable StandbyHint target;
  private @Nullable Channel channel;

  /** Counts the changes of {@link #target}, to invalidate earlier attempts. */
  private long targetNumber;

  public StandbyDialer(
      EventLoop eventLoop, Connector connector, BiConsumer<StandbyHint, Channel> onConnected) {
    this.eventLoop = eventLoop;
    this.connector = connector;
    this.onConnected = onConnected;
  }

  public void onViewChanged(CoreView view) {
    StandbyHint standby = view.isServing() && !view.isStandby() ? view.standby() : null;
    if (!Objects.equals(standby, target)) {
      target = standby;
      targetNumber++;
      if (channel != null) {
        channel.close();
        channel = null;
      }
      connectToTarget(targetNumber);
    }
  }

  /** Leaves it to the caller to close the present connection. */
  void detachChannel() {
    channel = null;
  }

  private void connectToTarget(long number) {
    StandbyHint standby = target;
    if (standby == null || number != targetNumber) {
      return;
    }
    connector
        .connect(Purpose.FORWARDING, standby.name(), standby.address())
        .whenComplete((connected, failure) -> {
          if (failure != null) {
            scheduleRetry(number);
          } else if (number != targetNumber) {
            connected.close();
          } else {
            channel = connected;
            connected.closeFuture().addListener(_ -> scheduleRetry(number));
            onConnected.accept(standby, connected);
          }
        });
  }

  private void scheduleRetry(long number) {
    eventLoop.schedule(() -> connectToTarget(number), RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }
}
