package io.rejoindb.commands.reply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplyEncoderTest {
  private static final byte[] CONTENT = "0123456".repeat(100).getBytes(UTF_8);
  private static final List<Reply> ELEMENTS =
      List.of(
          Reply.integer(Long.MIN_VALUE),
          Reply.bulk(CONTENT, 3, 500),
          Reply.bulk(""),
          Reply.float64(-2.2250738585072014e-308),
          Reply.float64(1),
          Reply.NULL_ARRAY,
          Reply.OK,
          Reply.error("ERR " + "e".repeat(100)),
          Reply.array(),
          Reply.preEncode(Reply.verbatim("v".repeat(100))));

  @ParameterizedTest
  @EnumSource
  void slicesOfAnySizeAddUpToTheWholeEncoding(RespVersion version) {
    Reply plain = Reply.array(Reply.map(ELEMENTS), Reply.set(ELEMENTS), new Reply.Pairs(ELEMENTS));
    byte[] expected =
        RespEncoder.encodeToBytes(
            Reply.array(
                plain,
                Reply.bulk(CONTENT),
                Reply.array(
                    Stream.of(Reply.AggregateKind.values())
                        .map(kind -> kind.createReply(ELEMENTS))
                        .toList())),
            version);
    ReplyEncoder encoder = new ReplyEncoder();

    for (int sliceBytes = ReplyEncoder.MIN_SLICE_BYTES; sliceBytes < 1_000; sliceBytes++) {
      ByteBuf out = Unpooled.buffer();
      encoder.startReply(appendStreamedParts(plain), version);
      while (!encoder.isFinished()) {
        int startIndex = out.writerIndex();
        encoder.encodeSlice(out, sliceBytes);
        assertThat(out.writerIndex() - startIndex).isBetween(1, sliceBytes);
      }
      assertThat(ByteBufUtil.getBytes(out)).isEqualTo(expected);
    }
    assertThat(RespEncoder.encodeToBytes(appendStreamedParts(plain), version)).isEqualTo(expected);
  }

  private static Reply appendStreamedParts(Reply first) {

    return Reply.array(
        first,
        new Reply.StreamedBulk(
            CONTENT.length, (out, offset, count) -> out.writeBytes(CONTENT, offset, count)),
        Reply.array(
            Stream.of(Reply.AggregateKind.values())
                .map(ReplyEncoderTest::streamElements)
                .toList()));
  }

  private static Reply streamElements(Reply.AggregateKind kind) {
    Iterator<Reply> rest = ELEMENTS.listIterator(3);
    return new Reply.StreamedAggregate(
        kind, ELEMENTS.subList(0, 3), ELEMENTS.size() - 3, _ -> rest.next());
  }
}
