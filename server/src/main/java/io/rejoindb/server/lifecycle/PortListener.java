package io.rejoindb.server.lifecycle;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.unix.Errors;
import io.rejoindb.config.ConfigException;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A listening socket whose port an earlier process may still hold. */
final class PortListener {
  private static final int NEGATIVE_EADDRINUSE = -98;

  private final InetSocketAddress address;
  private final Function<InetSocketAddress, ChannelFuture> binder;
  private @Nullable Channel channel;

  PortListener(InetSocketAddress address, Function<InetSocketAddress, ChannelFuture> binder) {
    this.address = address;
    this.binder = binder;
  }

  /**
   * Binds the port unless that is done, and returns false if it is in use.
   *
   * @throws ConfigException if the address cannot be bound for another cause
   */
  boolean tryBind() {
    if (channel != null) {
      return true;
    }
    ChannelFuture binding = binder.apply(address).awaitUninterruptibly();
    if (binding.isSuccess()) {
      channel = binding.channel();
      return true;
    }
    if (binding.cause() instanceof Errors.NativeIoException error
        && error.expectedErr() == NEGATIVE_EADDRINUSE) {
      return false;
    }
    throw new ConfigException("cannot listen on " + this + ": " + binding.cause().getMessage());
  }

  void close() {
    if (channel != null) {
      channel.close().awaitUninterruptibly();
      channel = null;
    }
  }

  @Override
  public String toString() {
    return address.getHostString() + ":" + address.getPort();
  }
}
