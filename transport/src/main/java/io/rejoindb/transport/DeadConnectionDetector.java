package io.rejoindb.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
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

  /** With Linux's minimum retransmission timeout, these take 1.4 s. */
  private static final int STALL_RETRANSMIT_COUNT = 3;

  /** Less than those 1.4 s, so a packet within it has arrived during the stall. */
  private static final int MAX_RECEIVE_GAP_MILLIS = 1000;

  /** Is told at each check of a connection that keeps retransmitting one segment. */
  interface StallListener {
    void onStalled(EpollSocketChannel channel, long openNanos, boolean isReceiving);
  }

  private final EventLoop eventLoop;
  private final int checkIntervalSeconds;
  private final Duration timeout;
  private final StallListener stallListener;
  private final Map<EpollSocketChannel, Long> openNanosByChannel = new HashMap<>();

  private boolean isCheckScheduled;

  /** A dead connection is closed after {@code timeout}, or up to a quarter later. */
  DeadConnectionDetector(EventLoop eventLoop, Duration timeout, StallListener stallListener) {
    this.stallListener = stallListener;
    this.eventLoop = eventLoop;
    this.timeout = timeout;
    checkIntervalSeconds = computeIntervalSeconds(timeout);
  }

  public void addChannel(Channel channel) {
    if (channel instanceof EpollSocketChannel socket) {
      enableKeepalive(socket, timeout);
      openNanosByChannel.put(socket, System.nanoTime());
      scheduleCheck();
    }
  }

  /** Makes the kernel close {@code channel} if it is dead and has nothing to send. */
  public static void enableKeepalive(Channel channel, Duration timeout) {
    int checkIntervalSeconds = computeIntervalSeconds(timeout);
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
  }

  /** Covers a dead {@code channel} that has data to send. It must be called on its loop. */
  public static void closeIfDead(Channel channel, Duration timeout) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return;
    }
    EpollTcpInfo info = socket.tcpInfo();
    // Window probes back off to minutes, so only unanswered ones count. The latest may be in
    // flight.
    boolean isUnanswered = info.retransmits() > 0 || info.probes() > 1;
    if (isUnanswered && info.lastAckRecv() >= timeout.toMillis()) {
      // A reset discards the unsent data, which the kernel would otherwise repeat for minutes.
      socket.config().setSoLinger(0);
      Channels.closeAtOnce(socket);
    }
  }

  private static int computeIntervalSeconds(Duration timeout) {
    return (int) Math.max(1, timeout.toSeconds() / CHECKS_PER_TIMEOUT);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !openNanosByChannel.isEmpty()) {
      isCheckScheduled = true;
      eventLoop.schedule(this::closeDeadChannels, checkIntervalSeconds, TimeUnit.SECONDS);
    }
  }

  private void closeDeadChannels() {
    isCheckScheduled = false;
    openNanosByChannel.keySet().removeIf(channel -> !channel.isOpen());
    Map.copyOf(openNanosByChannel)
        .forEach((channel, openNanos) -> {
          if (channel.isActive() && channel.tcpInfo().retransmits() >= STALL_RETRANSMIT_COUNT) {
            stallListener.onStalled(
                channel, openNanos, channel.tcpInfo().lastDataRecv() < MAX_RECEIVE_GAP_MILLIS);
          }
          closeIfDead(channel, timeout);
        });
    scheduleCheck();
  }
}
