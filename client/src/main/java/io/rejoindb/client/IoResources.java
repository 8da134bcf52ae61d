package io.rejoindb.client;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.rejoindb.dns.HostResolver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The threads of one client. All are daemon threads, and start on first use. */
final class IoResources implements AutoCloseable {
  private static final Duration MIN_LOOKUP_INTERVAL = Duration.ofMillis(200);

  private final EventLoopGroup eventLoopGroup;
  private final ExecutorService lookupExecutor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("rejoindb-client-lookup", true));
  private final HostResolver hostResolver =
      new HostResolver(new CacheBypassingNameService(), MIN_LOOKUP_INTERVAL);

  @SuppressWarnings("deprecation") // Netty 4.1, which Spring Boot 3 selects, lacks the replacement.
  IoResources(int ioThreadCount) {
    DefaultThreadFactory threadFactory = new DefaultThreadFactory("rejoindb-client-io", true);
    // A conditional expression would have the type of a superclass that only Netty 4.2 has.
    if (Epoll.isAvailable()) {
      eventLoopGroup = new EpollEventLoopGroup(ioThreadCount, threadFactory);
    } else {
      eventLoopGroup = new NioEventLoopGroup(ioThreadCount, threadFactory);
    }
  }

  List<EventLoop> getEventLoops() {
    List<EventLoop> eventLoops = new ArrayList<>();
    eventLoopGroup.forEach(executor -> eventLoops.add((EventLoop) executor));
    return eventLoops;
  }

  Class<? extends Channel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  HostResolver getHostResolver() {
    return hostResolver;
  }

  /** Returns the executor for the seed supplier, which may block. */
  Executor getLookupExecutor() {
    return lookupExecutor;
  }

  @Override
  public void close() {
    lookupExecutor.shutdownNow();
    hostResolver.close();
    eventLoopGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
