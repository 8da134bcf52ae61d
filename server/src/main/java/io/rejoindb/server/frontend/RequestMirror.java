package io.rejoindb.server.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.rejoindb.records.serving.Request;
import io.rejoindb.records.serving.RequestSampler;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.server.transport.NettyTaskLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a sample of a leader's requests to its standby's {@link ShadowFrontend}. Thread-safe. */
public final class RequestMirror {
  /** Makes the standby initialize the request path even if the group is idle. */
  private static final String PREAMBLE =
      """
      CLIENT CAPA independent-writes
      RJ.ONCE {k} token RJ.TXN {k} IF {k} FIELD count GE 1 DO 4 HINCRBY {k} count 1
      RJ.TXN {k} IF {k}1 MISSING DO 4 HSET {k}1 field value DO 2 RJ.VERSION {k}1
      SET {k}2 value
      GET {r}
      RJ.GET {r}
      RJ.RANGE {r} LIMIT 1
      """;

  private record Target(Channel channel, RequestSampler sampler) {}

  private volatile @Nullable Target target;

  RequestMirror() {}

  /** Mirrors to {@code channel}, which has no framing, until it closes. */
  public void startMirroring(Channel channel) {
    channel.writeAndFlush(ByteBufUtil.writeAscii(channel.alloc(), PREAMBLE));
    target =
        new Target(channel, new RequestSampler(new NettyTaskLoop(channel.eventLoop()).getNanos()));
  }

  /** Returns whether {@code request} was mirrored. Nothing is queued for a standby that lags. */
  boolean offerRequest(Request request, long nowNanos) {
    Target current = target;
    if (current == null || !current.channel.isWritable()) {
      return false;
    }
    List<byte[][]> commands = current.sampler.sampleRequest(request, nowNanos);
    if (commands.isEmpty()) {
      return false;
    }
    ByteBuf bytes = current.channel.alloc().ioBuffer((int) request.getSizeBytes());
    commands.forEach(arguments -> RespEncoder.writeRequest(bytes, arguments));
    current.channel.writeAndFlush(bytes);
    return true;
  }
}
