package io.rejoindb.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;

/** The host with the clocks and sockets of the operating system. */
final class SystemHost implements EngineHost {
  private static final int MIN_READ_BYTES = 2 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  private final EventLoop eventLoop;
  private final Class<? extends Channel> channelClass;
  private final LookupThreads lookups;

  SystemHost(EventLoop eventLoop, Class<? extends Channel> channelClass, LookupThreads lookups) {
    this.eventLoop = eventLoop;
    this.channelClass = channelClass;
    this.lookups = lookups;
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Random getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public UUID createUniqueId() {
    return UUID.randomUUID();
  }

  @Override
  public Executor getBlockingExecutor() {
    return lookups.seedExecutor;
  }

  @Override
  public CompletableFuture<List<InetAddress>> resolveHost(String host) {
    return lookups.hostResolver.resolveHost(host);
  }

  @Override
  @SuppressWarnings("deprecation") // Netty 4.1 lacks RECVBUF_ALLOCATOR.
  public ChannelFuture connectChannel(InetSocketAddress address, int timeoutMillis) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(channelClass)
        .option(
            ChannelOption.RCVBUF_ALLOCATOR,
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES))
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
        .handler(new ChannelInboundHandlerAdapter())
        .connect(address);
  }
}
