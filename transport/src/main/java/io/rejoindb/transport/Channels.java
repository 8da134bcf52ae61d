package io.rejoindb.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.ThreadFactory;

/** The one choice of Netty transport for all of a process's sockets. */
public final class Channels {
  private Channels() {}

  /** Creates an event loop whose daemon thread starts with its first task. */
  public static EventLoop createEventLoop(String threadName) {
    ThreadFactory threadFactory =
        task -> {
          Thread thread = new FastThreadLocalThread(task, threadName);
          thread.setDaemon(true);
          return thread;
        };
    return new FailStopEventLoop(threadFactory);
  }

  /** Does the one-time work of the first channel ahead of it. */
  public static void initializeChannelClasses() {
    new EpollServerSocketChannel().unsafe().closeForcibly();
  }

  /**
   * Closes the socket of {@code channel} without waiting for TLS. It must be called on its loop.
   */
  public static void closeAtOnce(Channel channel) {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  public static Bootstrap createClientBootstrap(EventLoop eventLoop) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true)
        .disableResolver();
  }

  /** Creates a bootstrap without event loops and child handler. */
  public static ServerBootstrap createServerBootstrap() {
    return new ServerBootstrap()
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true);
  }
}
