package io.rejoindb.server.volume;

import io.netty.channel.Channel;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds the latest connection over which a command offers an image. A command has no address that a
 * replica could dial. Nothing is read until the core fetches from it. Thread-safe.
 */
public final class ImageUploads {
  private final AtomicReference<@Nullable Channel> offered = new AtomicReference<>();

  public void acceptChannel(Channel channel) {
    Channel previous = offered.getAndSet(channel);
    if (previous != null) {
      previous.close();
    }
  }

  /** Hands the connection over, or fails if no command has one open. */
  public CompletableFuture<Channel> takeChannel() {
    Channel channel = offered.getAndSet(null);
    return channel != null && channel.isActive()
        ? CompletableFuture.completedFuture(channel)
        : CompletableFuture.failedFuture(new IOException("no command offers an image"));
  }
}
