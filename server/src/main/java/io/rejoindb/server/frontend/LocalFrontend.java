package io.rejoindb.server.frontend;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalServerChannel;
import io.rejoindb.config.PasswordHashes;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.records.RecordService;
import io.rejoindb.server.gossip.Topology;

/** A frontend on Netty's in-process transport, which nothing outside the JVM can connect to. */
public final class LocalFrontend {
  private final EventLoop eventLoop;
  private final Channel listener;

  /** Starts to listen. It blocks, so it is not called on {@code eventLoop}. */
  public LocalFrontend(
      ClusterId clusterId,
      Topology topology,
      RecordService records,
      LocalReplica replica,
      EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    Frontend frontend =
        new Frontend(
            FrontendOptions.createDefault(0),
            clusterId,
            new Authenticator(PasswordHashes.NONE, false),
            topology,
            replica,
            records,
            eventLoop,
            _ -> {});
    listener =
        frontend
            .bind(new ServerBootstrap().channel(LocalServerChannel.class), LocalAddress.ANY)
            .syncUninterruptibly()
            .channel();
  }

  /** Opens a connection whose replies go to {@code handler}. It blocks. */
  public Channel connect(ChannelHandler handler) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(LocalChannel.class)
        .handler(handler)
        .connect(listener.localAddress())
        .syncUninterruptibly()
        .channel();
  }
}
