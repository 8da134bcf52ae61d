package io.rejoindb.server.lifecycle;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.unix.Errors;
import io.rejoindb.config.ConfigException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A listening socket whose port an earlier process may still hold. */
final class PortListener {
  private static final int NEGATIVE_EACCES = -13;
  private static final int NEGATIVE_EADDRINUSE = -98;

  private final InetSocketAddress address;
  private final Function<InetSocketAddress, ChannelFuture> binder;
  private @Nullable Channel channel;

  PortListener(InetSocketAddress address, Function<InetSocketAddress, ChannelFuture> binder) {
    this.address = address;
    this.binder = binder;
  }

  /**
   * Binds the port unless that is done, and returns the reason if it cannot be bound yet.
   *
   * @throws ConfigException if this process is not permitted to bind it
   */
  Optional<String> tryBind() {
    if (channel != null) {
      return Optional.empty();
    }
    ChannelFuture binding = binder.apply(address).awaitUninterruptibly();
    if (binding.isSuccess()) {
      channel = binding.channel();
      return Optional.empty();
    }
    int errorCode =
        binding.cause() instanceof Errors.NativeIoException error ? error.expectedErr() : 0;
    String reason = "cannot listen on " + this + ": " + binding.cause().getMessage();
    return switch (errorCode) {
      case NEGATIVE_EACCES -> throw new ConfigException(reason);
      case NEGATIVE_EADDRINUSE -> Optional.of("another process listens on " + this);
      default -> Optional.of(reason);
    };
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
