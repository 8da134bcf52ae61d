package io.rejoindb.frontend.mirror;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.rejoindb.resp.RespEncoder;
import java.util.List;
import java.util.stream.Stream;

/** Typical requests, with which a {@link ShadowFrontend} runs the request path without clients. */
public final class SyntheticRequests {
  private static final List<byte[][]> COMMANDS =
      """
      CLIENT CAPA independent-writes
      RJ.ONCE {k} token RJ.TXN {k} IF {k} FIELD count GE 1 DO 4 HINCRBY {k} count 1
      RJ.TXN {k} IF {k}1 MISSING DO 4 HSET {k}1 field value DO 2 RJ.VERSION {k}1
      SET {k}2 value
      GET {k}2
      GET {r}
      RJ.GET {r}
      RJ.RANGE {r} LIMIT 1
      """
          .lines()
          .map(line ->
              Stream.of(line.split(" ", -1))
                  .map(word -> word.getBytes(US_ASCII))
                  .toArray(byte[][]::new))
          .toList();

  private SyntheticRequests() {}

  /** Sends each request once. {@code channel} must lead to a shadow, which discards the writes. */
  public static void sendRequests(Channel channel) {
    ByteBuf bytes = channel.alloc().ioBuffer();
    COMMANDS.forEach(arguments -> RespEncoder.writeRequest(bytes, arguments));
    channel.writeAndFlush(bytes);
  }
}
