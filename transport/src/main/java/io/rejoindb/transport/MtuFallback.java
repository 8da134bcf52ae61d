package io.rejoindb.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects a path that drops large packets without an ICMP error, from which Linux does not recover
 * by default. On such a path a connection stalls while small packets still arrive, or the next one
 * opens and stalls again. During a partition, neither happens.
 *
 * <p>Confined to the transport's event loop.
 */
final class MtuFallback {
  /** By tcp(7), it limits both directions if it is set before the connection is established. */
  private static final ChannelOption<Integer> TCP_MAXSEG =
      new IntegerUnixChannelOption("TCP_MAXSEG", /* level= */ 6, /* optname= */ 2);

  /** Its packets fit IPv6's minimum MTU of 1,280 bytes, with room for a tunnel's headers. */
  static final int SEGMENT_BYTES = 1024;

  /** How long after a detection new connections get small segments. */
  static final Duration DURATION = Duration.ofMinutes(10);

  /** Two stalls that are further apart are taken for unrelated. */
  static final Duration MAX_STALL_INTERVAL = Duration.ofSeconds(15);

  private final Map<InetAddress, Long> stallNanosByHost = new HashMap<>();
  private boolean hasDetection;
  private long detectionNanos;

  /**
   * Records that a connection to {@code host}, which opened at {@code openNanos}, keeps
   * retransmitting. Returns whether that shows a black hole.
   */
  boolean recordStall(InetAddress host, long openNanos, boolean isReceiving, long nowNanos) {
    stallNanosByHost.values().removeIf(nanos -> nowNanos - nanos > MAX_STALL_INTERVAL.toNanos());
    Long earlierNanos = stallNanosByHost.putIfAbsent(host, nowNanos);
    if (!isReceiving && (earlierNanos == null || openNanos - earlierNanos <= 0)) {
      return false;
    }
    stallNanosByHost.remove(host);
    hasDetection = true;
    detectionNanos = nowNanos;
    return true;
  }

  boolean isActive(long nowNanos) {
    return hasDetection && nowNanos - detectionNanos < DURATION.toNanos();
  }

  /** Sets the segment size of a listener's later connections, or of an unconnected socket. */
  void configureSocket(Channel socket, long nowNanos) {
    if (hasDetection && socket.isOpen()) {
      socket.config().setOption(TCP_MAXSEG, isActive(nowNanos) ? SEGMENT_BYTES : 0);
    }
  }
}
