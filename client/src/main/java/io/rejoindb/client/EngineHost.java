package io.rejoindb.client;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The thread, clocks, randomness and network of a {@link RoutingEngine}, which has no other. The
 * engine is deterministic if its host is. It calls the host only on {@link #getEventLoop}.
 */
public interface EngineHost {
  EventLoop getEventLoop();

  /** Returns the monotonic clock. */
  long getNanos();

  /** Returns the wall clock, which unlike {@link #getNanos} counts a suspend of the machine. */
  long getWallClockMillis();

  /** Returns the source of jitter and of random choices. */
  Random getRandom();

  /** Returns an id that no other call of this method, in any process, returns. */
  UUID createUniqueId();

  /**
   * Returns whether a request may be what ends a server. If so, a call that was in flight at two
   * servers that ended is not sent to a third.
   */
  default boolean mayRequestEndServer() {
    return true;
  }

  /** Returns the executor of the seed supplier, which may block. */
  Executor getBlockingExecutor();

  CompletableFuture<List<InetAddress>> resolveHost(String host);

  /** Connects a channel that is registered with {@link #getEventLoop} and reads automatically. */
  ChannelFuture connectChannel(InetSocketAddress address, int timeoutMillis);
}
