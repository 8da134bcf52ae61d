package io.rejoindb.server.standby;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.rejoindb.frontend.mirror.SyntheticRequests;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.FrameHandler;
import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends synthetic requests to the shadow of a leader that no client has used yet, so that its first
 * load does not run in the interpreter. Confined to the core's event loop.
 */
final class IdleLeaderWarmer {
  /** The clients of a group in use arrive sooner. */
  private static final long START_DELAY_MILLIS = 100;

  /** The JVM compiles a method after 256 invocations. */
  private static final int ROUND_COUNT = 300;

  private static final long ROUND_INTERVAL_MILLIS = 2;

  private final EventLoop eventLoop;
  private final BooleanSupplier isNeeded;
  private final Consumer<Channel> shadow;
  private @Nullable Channel sender;

  IdleLeaderWarmer(EventLoop eventLoop, BooleanSupplier isNeeded, Consumer<Channel> shadow) {
    this.eventLoop = eventLoop;
    this.isNeeded = isNeeded;
    this.shadow = shadow;
  }

  /** Sends the rounds for as long as {@code isNeeded} is true. After a failure it sends none. */
  void start() {
    eventLoop.schedule(this::bindListener, START_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void bindListener() {
    if (!isNeeded.getAsBoolean()) {
      return;
    }
    ChannelFuture bind =
        Channels.createServerBootstrap()
            .group(eventLoop)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel accepted) {
                    acceptChannel(accepted);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0);
    bind.addListener(_ -> {
      if (bind.isSuccess()) {
        connectSender(bind.channel());
      }
    });
  }

  private void connectSender(Channel listener) {
    ChannelFuture connect =
        Channels.createClientBootstrap(eventLoop)
            .handler(new FrameHandler(_ -> {}))
            .connect(listener.localAddress());
    sender = connect.channel();
    sender.closeFuture().addListener(_ -> listener.close());
    connect.addListener(_ -> sendRounds(connect.channel(), ROUND_COUNT));
  }

  /** The shadow authenticates nobody, so any other local process that connects is refused. */
  private void acceptChannel(Channel accepted) {
    if (sender != null && accepted.remoteAddress().equals(sender.localAddress())) {
      accepted.parent().close();
      shadow.accept(accepted);
    } else {
      accepted.close();
    }
  }

  private void sendRounds(Channel channel, int roundCount) {
    if (roundCount == 0 || !channel.isActive() || !isNeeded.getAsBoolean()) {
      channel.close();
      return;
    }
    SyntheticRequests.sendRequests(channel);
    eventLoop.schedule(
        () -> sendRounds(channel, roundCount - 1), ROUND_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }
}
