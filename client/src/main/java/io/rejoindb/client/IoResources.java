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
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The threads of one client. All are daemon threads, and start on first use. */
final class IoResources implements AutoCloseable {
  private final EventLoopGroup eventLoopGroup;
  private final ExecutorService lookupExecutor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("rejoindb-client-lookup", true));
  private final HostLookups hostLookups = new HostLookups(lookupExecutor, InetAddress::getByName);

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

  HostLookups getHostLookups() {
    return hostLookups;
  }

  /** Returns the executor for the seed supplier, which may block. */
  Executor getLookupExecutor() {
    return lookupExecutor;
  }

  @Override
  public void close() {
    lookupExecutor.shutdownNow();
    eventLoopGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
