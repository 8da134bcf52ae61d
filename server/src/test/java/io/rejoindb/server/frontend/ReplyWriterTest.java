package io.rejoindb.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplyWriterTest {
  private static final List<Reply> ELEMENTS =
      IntStream.range(0, 100).mapToObj(index -> Reply.bulk(new byte[index << 10])).toList();

  @ParameterizedTest
  @EnumSource
  void splitsEveryKindOfLargeAggregateIntoSmallBuffers(RespVersion version) {
    for (Reply reply :
        List.of(Reply.array(ELEMENTS), Reply.map(ELEMENTS), new Reply.Pairs(ELEMENTS))) {
      EmbeddedChannel channel = new EmbeddedChannel();
      ReplyWriter writer = new ReplyWriter(channel, new MemoryBudget(Long.MAX_VALUE), () -> {});
      Exchange exchange = Exchange.ofReply(reply);
      exchange.stampArrival(version, 0, 0);

      writer.addExchange(exchange);
      writer.encodeReadyReplies(new FrontendMetrics());
      writer.flush();

      ByteBuf sent = Unpooled.buffer();
      for (ByteBuf chunk; (chunk = channel.readOutbound()) != null; chunk.release()) {
        assertThat(chunk.capacity()).isLessThanOrEqualTo(128 << 10);
        sent.writeBytes(chunk);
      }
      ByteBuf expected = Unpooled.buffer();
      reply.encode(expected, version);
      assertThat(sent).isEqualTo(expected);
    }
  }
}
