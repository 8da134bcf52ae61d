package io.rejoindb.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The threads of one client. All are daemon threads, and start on first use. */
final class IoResources implements AutoCloseable {
  /** Each has one event loop. */
  private final List<EventLoopGroup> eventLoopGroups = new ArrayList<>();

  private final LookupThreads lookups = new LookupThreads();

  /** {@code threadEndListener} runs last on each I/O thread, also if an error has ended it. */
  IoResources(int ioThreadCount, Consumer<EventLoop> threadEndListener) {
    DefaultThreadFactory threadFactory = new DefaultThreadFactory("rejoindb-client-io", true);
    for (int index = 0; index < ioThreadCount; index++) {
      int groupIndex = index;
      MemoryRetry.Action endAction =
          failure -> threadEndListener.accept(eventLoopGroups.get(groupIndex).next());
      eventLoopGroups.add(
          createEventLoopGroup(task -> threadFactory.newThread(() -> runThread(task, endAction))));
    }
  }

  private static void runThread(Runnable task, MemoryRetry.Action endAction) {
    try {
      task.run();
    } finally {
      MemoryRetry.runUntilAllocated(endAction, null);
    }
  }

  @SuppressWarnings("deprecation") // Netty 4.1, which Spring Boot 3 selects, lacks the replacement.
  private static EventLoopGroup createEventLoopGroup(ThreadFactory threadFactory) {
    // A conditional expression would have the type of a superclass that only Netty 4.2 has.
    if (Epoll.isAvailable()) {
      return new EpollEventLoopGroup(1, threadFactory);
    }
    return new NioEventLoopGroup(1, threadFactory);
  }

  /** Returns the host on the I/O thread with {@code index}. */
  EngineHost createHost(int index) {
    return new SystemHost(
        eventLoopGroups.get(index).next(),
        Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class,
        lookups);
  }

  @Override
  public void close() {
    lookups.close();
    eventLoopGroups.forEach(group -> group.shutdownGracefully(0, 5, TimeUnit.SECONDS));
    eventLoopGroups.forEach(group -> group.terminationFuture().syncUninterruptibly());
  }
}
