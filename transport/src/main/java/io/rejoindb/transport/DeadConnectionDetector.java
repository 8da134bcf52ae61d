package io.rejoindb.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Closes connections whose remote kernel has stopped answering, because its link or host has
 * failed. A process that is paused or reads slowly stays connected, since its kernel answers window
 * probes. {@code TCP_USER_TIMEOUT} cannot tell those apart: by tcp(7), it also limits a zero
 * window.
 *
 * <p>Confined to the event loop of its channels.
 */
public final class DeadConnectionDetector {
  private static final int CHECKS_PER_TIMEOUT = 4;
  private static final int KEEPALIVE_PROBE_COUNT = 2;

  private final EventLoop eventLoop;
  private final int checkIntervalSeconds;
  private final long timeoutMillis;
  private final Set<EpollSocketChannel> channels = new HashSet<>();
  private final EpollTcpInfo info = new EpollTcpInfo();
  private boolean isCheckScheduled;

  /** A dead connection is closed after {@code timeout}, or up to a quarter later. */
  public DeadConnectionDetector(EventLoop eventLoop, Duration timeout) {
    this.eventLoop = eventLoop;
    checkIntervalSeconds = (int) Math.max(1, timeout.toSeconds() / CHECKS_PER_TIMEOUT);
    timeoutMillis = timeout.toMillis();
  }

  public void addChannel(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return;
    }
    // Keepalive covers an idle connection, but stops while any data is unsent or unacknowledged.
    socket.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    socket
        .config()
        .setOption(
            EpollChannelOption.TCP_KEEPIDLE,
            checkIntervalSeconds * (CHECKS_PER_TIMEOUT - KEEPALIVE_PROBE_COUNT));
    socket.config().setOption(EpollChannelOption.TCP_KEEPINTVL, checkIntervalSeconds);
    socket.config().setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT);
    channels.add(socket);
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !channels.isEmpty()) {
      isCheckScheduled = true;
      eventLoop.schedule(this::closeDeadChannels, checkIntervalSeconds, TimeUnit.SECONDS);
    }
  }

  private void closeDeadChannels() {
    isCheckScheduled = false;
    channels.removeIf(channel -> !channel.isOpen());
    List<EpollSocketChannel> deadChannels = channels.stream().filter(this::isDead).toList();
    for (EpollSocketChannel channel : deadChannels) {
      // A reset discards the unsent data, which the kernel would otherwise repeat for minutes.
      channel.config().setSoLinger(0);
      Channels.closeAtOnce(channel);
    }
    scheduleCheck();
  }

  private boolean isDead(EpollSocketChannel channel) {
    channel.tcpInfo(info);
    // Window probes back off to minutes, so only unanswered ones count. The latest may be in
    // flight.
    boolean isUnanswered = info.retransmits() > 0 || info.probes() > 1;
    return channel.isActive() && isUnanswered && info.lastAckRecv() >= timeoutMillis;
  }
}
