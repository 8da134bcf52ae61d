package io.rejoindb.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Splits the stream into frames with a 32-bit length prefix. The limit rises on authentication. */
final class FrameDecoder extends ByteToMessageDecoder {
  static final int MAX_HANDSHAKE_FRAME_LENGTH = 2048;

  private static final int MIN_PREALLOCATED_LENGTH = 1 << 20;

  /** The read that ends a frame may hold this much of the next ones. */
  private static final int NEXT_READ_BYTES = 64 << 10;

  private int maxFrameLength = MAX_HANDSHAKE_FRAME_LENGTH;

  void setMaxFrameLength(int maxFrameLength) {
    this.maxFrameLength = maxFrameLength;
  }

  /** Passes on a read of exactly one frame without cumulating or slicing it. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    ByteBuf input = (ByteBuf) message;
    int frameLength = input.readableBytes() - Integer.BYTES;
    if (actualReadableBytes() == 0
        && frameLength >= 0
        && frameLength <= maxFrameLength
        && frameLength == input.getInt(input.readerIndex())) {
      context.fireChannelRead(input.skipBytes(Integer.BYTES));
    } else {
      super.channelRead(context, input);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    long frameLength = input.getUnsignedInt(input.readerIndex());
    if (frameLength > maxFrameLength) {
      input.skipBytes(input.readableBytes());
      context.close();
      throw new TooLongFrameException(
          "frame length " + frameLength + " exceeds the limit of " + maxFrameLength + " bytes");
    }
    if (input.readableBytes() >= Integer.BYTES + frameLength) {
      frames.add(input.skipBytes(Integer.BYTES).readRetainedSlice((int) frameLength));
    } else if (frameLength >= MIN_PREALLOCATED_LENGTH
        && input.refCnt() == 1
        && !input.isReadOnly()) {
      // Growing in steps would touch three times as much new memory.
      input.ensureWritable(
          Integer.BYTES + (int) frameLength - input.readableBytes() + NEXT_READ_BYTES, false);
    }
  }
}
