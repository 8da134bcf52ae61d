package io.rejoindb.server.standby;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.frontend.Frontend;
import io.rejoindb.records.routing.ForwardedReply;
import io.rejoindb.records.routing.ForwardedRequest;
import io.rejoindb.records.routing.Forwarder;
import io.rejoindb.records.routing.ForwardingReceiver;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.FrameHandler;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hosts a {@link Forwarder} after each serving session, over a connection that was opened during
 * it, and a {@link ForwardingReceiver} for each such connection of another process. Confined to the
 * core's event loop, except for its construction.
 */
public final class ForwardingLinks {
  private final MemberName name;
  private final Frontend frontend;
  private final StandbyDialer dialer;
  private final List<Forwarder> forwarders = new ArrayList<>();
  private final Set<ForwardingReceiver> receivers = new LinkedHashSet<>();

  /** The latest connection to the standby, until a forwarder takes it. */
  private @Nullable OutboundLink unusedLink;

  private @Nullable Membership membership;

  public ForwardingLinks(
      MemberName name,
      EventLoop eventLoop,
      StandbyDialer.Connector connector,
      Topology topology,
      Frontend frontend) {
    this.name = name;
    this.frontend = frontend;
    dialer =
        new StandbyDialer(
            eventLoop,
            connector,
            (standby, channel) -> unusedLink = new OutboundLink(standby, channel));
    topology.addOwnLeaderListener(() -> receivers.forEach(ForwardingReceiver::onLeaderChanged));
  }

  /** Must be called after the record service knows {@code view}, and before the topology does. */
  public void onViewChanged(CoreView view) {
    membership = view.membership();
    if (!view.isServing() && unusedLink != null) {
      dialer.detachChannel();
      unusedLink.startForwarder();
      unusedLink = null;
    }
    dialer.onViewChanged(view);
    forwarders.removeIf(Forwarder::isFinished);
    forwarders.forEach(
        forwarder -> forwarder.onViewChanged(view.isServing(), view.leader(), view.membership()));
    receivers.forEach(ForwardingReceiver::onLeaderChanged);
  }

  /** Receives forwarded requests from the authenticated process {@code sender}. */
  public void acceptChannel(MemberName sender, Channel channel) {
    ForwardingReceiver receiver =
        frontend.createForwardingReceiver(new InboundLink(sender, channel));
    receivers.add(receiver);
    channel
        .pipeline()
        .addLast(
            new FrameHandler(frame -> receiver.onRequest(ForwardingCodec.decodeRequest(frame))));
    runAfterClose(
        channel,
        () -> {
          receivers.remove(receiver);
          receiver.close();
        });
  }

  /** A channel can close within a call to write, whose caller must not be called back there. */
  private static void runAfterClose(Channel channel, Runnable action) {
    channel.closeFuture().addListener(_ -> channel.eventLoop().execute(action));
  }

  private final class OutboundLink implements Forwarder.Link {
    private final StandbyHint standby;
    private final GenerationId generation;
    private final Channel channel;
    private @Nullable Forwarder forwarder;

    OutboundLink(StandbyHint standby, Channel channel) {
      this.standby = standby;
      // This process is serving, so it holds its own seat.
      generation =
          requireNonNull(requireNonNull(requireNonNull(membership).findSeat(name)).generation())
              .id();
      this.channel = channel;
      // The kernel must not deliver requests that the forwarder has given up.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.pipeline().addLast(new FrameHandler(this::handleFrame));
    }

    void startForwarder() {
      Forwarder started =
          new Forwarder(name, generation, standby, new NettyTaskLoop(channel.eventLoop()), this);
      forwarder = started;
      forwarders.add(started);
      if (!channel.isOpen()) {
        started.onLinkClosed();
      }
      runAfterClose(channel, started::onLinkClosed);
      frontend.setForwarder(started);
    }

    @Override
    public void sendRequest(ForwardedRequest request) {
      channel
          .writeAndFlush(ForwardingCodec.encodeRequest(request, channel.alloc().ioBuffer()))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public void close() {
      Channels.closeAtOnce(channel);
    }

    private void handleFrame(ByteBuf frame) {
      ForwardedReply reply = ForwardingCodec.decodeReply(frame);
      requireNonNull(forwarder, "a reply arrived before any request").onReply(reply);
      if (reply.reply() != null) {
        frontend.countForwardedRequest();
      }
    }
  }

  private final class InboundLink implements ForwardingReceiver.Link {
    private final MemberName sender;
    private final Channel channel;

    InboundLink(MemberName sender, Channel channel) {
      this.sender = sender;
      this.channel = channel;
    }

    @Override
    public boolean isVoter(GenerationId generation) {
      return membership != null && membership.isVoter(sender, generation);
    }

    @Override
    public void sendReply(ForwardedReply reply, Runnable onSent) {
      channel
          .writeAndFlush(ForwardingCodec.encodeReply(reply, channel.alloc().ioBuffer()))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
          .addListener(_ -> onSent.run());
    }
  }
}
