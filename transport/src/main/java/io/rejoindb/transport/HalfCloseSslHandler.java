package io.rejoindb.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * Ends the input at a client's {@code close_notify}, as a TCP FIN would, and keeps the output open.
 * A client may send its FIN only after the server has closed.
 *
 * <p>In TLS 1.2, the JDK's engine answers that alert by closing its own output, so an alert after
 * the handshake never reaches it. The alerts of TLS 1.3 have the record type of application data.
 */
final class HalfCloseSslHandler extends SslHandler {
  private static final int ALERT_RECORD_TYPE = 21;
  private static final int RECORD_LENGTH_OFFSET = 3;
  private static final int RECORD_HEADER_BYTES = 5;

  private boolean hasInputEnded;

  private HalfCloseSslHandler(SslContext context, Channel channel) {
    super(context.newEngine(channel.alloc()));
  }

  /** Returns an ordinary handler unless {@code channel} allows half-closure. */
  static SslHandler createHandler(SslContext context, Channel channel) {
    return Boolean.TRUE.equals(channel.config().getOption(ChannelOption.ALLOW_HALF_CLOSURE))
        ? new HalfCloseSslHandler(context, channel)
        : context.newHandler(channel.alloc());
  }

  /** With the JDK's engine, {@code input} starts at a record, and each call decodes one. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws SSLException {
    if (hasInputEnded) {
      input.skipBytes(input.readableBytes());
    } else if (startsWithAlert(input) && handshakeFuture().isSuccess()) {
      endInput(context, input);
    } else {
      super.decode(context, input, output);
      if (engine().isInboundDone() && handshakeFuture().isSuccess()) {
        endInput(context, input);
      }
    }
  }

  private void endInput(ChannelHandlerContext context, ByteBuf input) {
    hasInputEnded = true;
    input.skipBytes(input.readableBytes());
    context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
  }

  /** Requires the whole record, since input after a close resets the connection. */
  private static boolean startsWithAlert(ByteBuf input) {
    int bodyBytes = input.readableBytes() - RECORD_HEADER_BYTES;
    return bodyBytes >= 0
        && input.getByte(input.readerIndex()) == ALERT_RECORD_TYPE
        && input.getUnsignedShort(input.readerIndex() + RECORD_LENGTH_OFFSET) <= bodyBytes;
  }
}
