package io.rejoindb.frontend.mirror;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSampler;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends a sample of a leader's requests to its standby's {@link ShadowFrontend}. Thread-safe. */
public final class RequestMirror {
  /** The requests of this time share a packet. The last few before a pause wait for a later one. */
  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A new leader needs its CPU time for its clients, until it has compiled their requests. */
  private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  private record Target(Channel channel, RequestSampler sampler) {}

  private volatile @Nullable Target target;
  private volatile long nextFlushNanos;
  private volatile boolean hasSeenRequest;

  /** Confined to the core's event loop. */
  private long servingStartNanos;

  public RequestMirror() {}

  public void recordServingStart(long nowNanos) {
    servingStartNanos = nowNanos;
  }

  /** Mirrors to {@code channel}, which has no framing, until it closes. */
  public void startMirroring(Channel channel, BooleanSupplier isCpuSaturated) {
    // The standby initializes the request path even if the group is idle.
    SyntheticRequests.sendRequests(channel);
    nextFlushNanos = new NettyTaskLoop(channel.eventLoop()).getNanos();
    target =
        new Target(
            channel, new RequestSampler(servingStartNanos + START_DELAY_NANOS, isCpuSaturated));
  }

  /** Returns whether any client has sent this process a request for its group. */
  public boolean hasSeenRequest() {
    return hasSeenRequest;
  }

  /** Returns whether {@code request} was mirrored. Nothing is queued for a standby that lags. */
  public boolean offerRequest(Request request, long nowNanos) {
    if (!hasSeenRequest) {
      hasSeenRequest = true;
    }
    Target current = target;
    if (current == null) {
      return false;
    }
    if (!current.channel.isWritable()) {
      // The cause may be unflushed requests instead of the standby.
      flushIfDue(current.channel, nowNanos);
      return false;
    }
    List<byte[][]> commands = current.sampler.sampleRequest(request, nowNanos);
    if (commands.isEmpty()) {
      return false;
    }
    ByteBuf bytes = current.channel.alloc().ioBuffer((int) request.getSizeBytes());
    commands.forEach(arguments -> RespEncoder.writeRequest(bytes, arguments));
    current.channel.write(bytes);
    flushIfDue(current.channel, nowNanos);
    return true;
  }

  private void flushIfDue(Channel channel, long nowNanos) {
    if (nowNanos - nextFlushNanos >= 0) {
      nextFlushNanos = nowNanos + FLUSH_INTERVAL_NANOS;
      channel.flush();
    }
  }
}
