package io.rejoindb.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Feeds input to a decoder in fragments, as a socket would. */
final class Fragments {
  private Fragments() {}

  static <T> List<T> decodeAll(byte[] input, int fragmentSize, Function<ByteBuf, T> decoder) {
    List<T> results = new ArrayList<>();
    for (int offset = 0; offset < input.length; offset += fragmentSize) {
      ByteBuf fragment =
          Unpooled.wrappedBuffer(input, offset, Math.min(fragmentSize, input.length - offset));
      for (T result; (result = decoder.apply(fragment)) != null; ) {
        results.add(result);
      }
      if (fragment.isReadable()) {
        throw new AssertionError("the decoder left " + fragment.readableBytes() + " bytes");
      }
    }
    return results;
  }
}
