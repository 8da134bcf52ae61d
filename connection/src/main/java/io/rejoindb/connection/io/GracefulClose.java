package io.rejoindb.connection.io;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.rejoindb.transport.Channels;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection without losing the replies that its socket has taken. A closed socket answers
 * further input with a reset, which discards them. So it only shuts down its output at first.
 */
public final class GracefulClose {
  private static final long CHECK_INTERVAL_MILLIS = 10;

  /** A client that is still sending may read nothing before it has finished. */
  private static final long MIN_INPUT_PAUSE_MILLIS = 100;

  /** Linux's state of a socket whose output, including its end, has been acknowledged. */
  private static final int TCP_FIN_WAIT2 = 5;

  private final Channel channel;
  private final Duration stallTimeout;

  public GracefulClose(Channel channel, Duration stallTimeout) {
    this.channel = channel;
    this.stallTimeout = stallTimeout;
  }

  /** Starts to close. The socket has taken every reply, and the caller discards further input. */
  public void start() {

    if (!(channel instanceof SocketChannel)) {
      channel.close();
      return;
    }
    EpollSocketChannel socket = (EpollSocketChannel) channel;
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> socket.shutdownOutput());
    checkSocket(socket);
  }

  /**
   * Returns whether the client has taken no output for the stall timeout.
   *
   * @param idleNanos the time since the last read or write, for a channel without a TCP socket
   */
  public boolean isStalled(long idleNanos) {
    return (channel instanceof SocketChannel && channel.isOpen())
        ? isStalled(((EpollSocketChannel) channel).tcpInfo())
        : idleNanos >= stallTimeout.toNanos();
  }

  /**
   * Returns whether the socket has got input within {@code nanos}, which a busy loop may not have
   * read.
   */
  public boolean hasReceivedWithin(long nanos) {
    return channel instanceof EpollSocketChannel socket
        && socket.isActive()
        && socket.tcpInfo().lastDataRecv() < TimeUnit.NANOSECONDS.toMillis(nanos);
  }

  /** A client that does not read still acknowledges probes, and an absent one gets repetitions. */
  private boolean isStalled(EpollTcpInfo info) {
    long silenceMillis = Math.min(info.lastAckRecv(), info.lastDataRecv());
    return Math.max(info.lastDataSent(), silenceMillis) >= stallTimeout.toMillis();
  }

  private void checkSocket(EpollSocketChannel socket) {
    if (!socket.isOpen()) {
      return;
    }
    EpollTcpInfo info = socket.tcpInfo();
    if (isStalled(info)
        || (info.state() == TCP_FIN_WAIT2 && info.lastDataRecv() >= MIN_INPUT_PAUSE_MILLIS)) {
      Channels.closeAtOnce(channel);
    } else {
      channel
          .eventLoop()
          .schedule(() -> checkSocket(socket), CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
