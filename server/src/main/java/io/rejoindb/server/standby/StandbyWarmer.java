package io.rejoindb.server.standby;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.config.Settings;
import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.frontend.Frontend;
import io.rejoindb.records.RecordService;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.FrameHandler;
import io.rejoindb.transport.NettyTaskLoop;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.Purpose;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Mirrors requests while this process leads, executes them while it is the standby, and tells the
 * core once the process is warm. Confined to the core's event loop, except for its construction.
 */
public final class StandbyWarmer {
  private final NodeHandle node;
  private final GroupId group;
  private final RecordService records;
  private final Frontend frontend;
  private final StandbyDialer dialer;
  private @Nullable MirrorReceiver receiver;
  private boolean isTimerStarted;
  private volatile boolean isServing;
  private volatile boolean isWarm;

  public StandbyWarmer(NodeHandle node, RecordService records, Frontend frontend) {
    this.node = node;
    this.records = records;
    this.frontend = frontend;
    group = node.getGroups().getFirst();
    dialer =
        new StandbyDialer(
            node.getEventLoop(),
            node.getConnector()::connect,
            Purpose.MIRROR,
            (_, channel) -> startMirroring(channel));
    if (node.getConfig().get(Settings.WARM_UP_LEADERS)) {
      node.getConnector().accept(Purpose.MIRROR, this::acceptChannel);
      node.addViewListener(this::onViewChanged);
    } else {
      startWarmUpTimer();
    }
  }

  /** Tells the present core whether the process is warm. Any thread may call it. */
  public void reportWarmUpState() {
    node.callCore(
        group,
        replica -> {
          replica.setWarm(isWarm);
          return isWarm;
        });
  }

  private void onViewChanged(CoreView view) {
    dialer.onViewChanged(view);
    if (view.isServing() && !isServing) {
      startWarmUpTimer();
      if (receiver != null) {
        receiver.closeChannel();
      }
      new IdleLeaderWarmer(
              node.getEventLoop(),
              () -> isServing && !frontend.getMirror().hasSeenRequest(),
              channel -> getReceiver().acceptChannel(channel))
          .start();
    }
    isServing = view.isServing();
  }

  private void startMirroring(Channel channel) {
    channel.pipeline().addLast(new FrameHandler(_ -> {}));
    PeerTransport.removeFraming(channel);
    frontend.getMirror().startMirroring(channel, node::isCpuSaturated);
  }

  private void acceptChannel(Channel channel) {
    if (node.getView(group).isServing()) {
      channel.close();
      return;
    }
    getReceiver().acceptChannel(channel);
    PeerTransport.removeFraming(channel);
    startWarmUpTimer();
  }

  private MirrorReceiver getReceiver() {
    if (receiver == null) {
      receiver = createReceiver();
    }
    return receiver;
  }

  private MirrorReceiver createReceiver() {
    EventLoop eventLoop = Channels.createEventLoop("shadow");
    node.getEventLoop()
        .terminationFuture()
        .addListener(_ -> eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    AgreedClock clock =
        () -> AgreedTime.ofMillis(node.getGroupClock().getCorrectedTime().toEpochMilli());
    return new MirrorReceiver(
        records.createShadow(new NettyTaskLoop(eventLoop), clock),
        frontend,
        eventLoop,
        this::onShadowWarm);
  }

  /** A leader's shadow has only run synthetic requests. */
  private void onShadowWarm() {
    if (!isServing) {
      markWarm();
    }
  }

  /** At a low request rate, the process is as warm after this time as a leader would be. */
  private void startWarmUpTimer() {
    if (!isTimerStarted) {
      isTimerStarted = true;
      node.getEventLoop()
          .schedule(
              this::markWarm, node.getConfig().getTiming().warmUpTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void markWarm() {
    if (!isWarm) {
      isWarm = true;
      reportWarmUpState();
    }
  }
}
