package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.rejoindb.platform.disk.SocketOptions;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection's packet loss from the kernel's {@code tcp_info}. Netty's view of that lacks
 * the segments sent, and the retransmissions that the receiver reported as duplicates.
 */
final class LossMeter {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TOTAL_RETRANS_OFFSET = 100;
  private static final int DATA_SEGS_OUT_OFFSET = 156;
  private static final int DSACK_DUPS_OFFSET = 216;
  private static final int INFO_BYTES = DSACK_DUPS_OFFSET + Integer.BYTES;

  /** Keeps one loss on a nearly idle connection from counting as a high rate. */
  private static final int MIN_SEGMENT_COUNT = 50;

  /** The kernel's counters, which wrap around. */
  private record Counters(Channel channel, int sentCount, int lostCount) {}

  private @Nullable Counters previous;

  /** Returns the share of the segments lost since the previous call, or 0 if that is unknown. */
  double takeLossRate(Channel channel) {
    Counters start = previous;
    Counters end = readCounters(channel);
    previous = end;
    if (start == null || end == null || !start.channel().equals(channel)) {
      return 0;
    }
    double sentCount = Math.max(MIN_SEGMENT_COUNT, end.sentCount() - start.sentCount());
    return Math.clamp((end.lostCount() - start.lostCount()) / sentCount, 0, 1);
  }

  /** Returns null for a closed channel, and before Linux 4.19. */
  private static @Nullable Counters readCounters(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return null;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
      MemorySegment length = arena.allocateFrom(ValueLayout.JAVA_INT, INFO_BYTES);
      return !SocketOptions.readOption(socket.fd().intValue(), IPPROTO_TCP, TCP_INFO, info, length)
              || readInt(length, 0) < INFO_BYTES
          ? null
          : new Counters(
              channel,
              readInt(info, DATA_SEGS_OUT_OFFSET),
              readInt(info, TOTAL_RETRANS_OFFSET) - readInt(info, DSACK_DUPS_OFFSET));
    }
  }

  private static int readInt(MemorySegment segment, int offset) {
    return segment.get(ValueLayout.JAVA_INT, offset);
  }
}
