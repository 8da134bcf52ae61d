package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ReplyCodecTest {
  private static final Reply SAMPLE =
      Reply.map(
          Reply.bulk("_key_".getBytes(UTF_8), 1, 3),
          Reply.set(List.of(Reply.NULL, Reply.NULL_ARRAY, Reply.integer(-7), Reply.verbatim("é"))));

  @Provide
  Arbitrary<Reply> replies() {
    Arbitrary<String> lines = Arbitraries.strings().withCharRange(' ', 'é').ofMaxLength(50);
    Arbitrary<Reply> scalars =
        Arbitraries.oneOf(
            Arbitraries.just(Reply.NULL),
            lines.map(Reply::simpleString),
            lines.map(Reply::error),
            lines.map(Reply::verbatim),
            Arbitraries.longs().map(Reply::integer),
            Arbitraries.bytes().array(byte[].class).map(Reply::bulk));
    return Arbitraries.recursive(
        () -> scalars,
        element ->
            Arbitraries.oneOf(
                element.list().ofMaxSize(4).map(Reply::array),
                element.list().ofMaxSize(4).map(Reply::set),
                element.list().ofSize(2).map(Reply::map)),
        0,
        3);
  }

  @Property(tries = 500, seed = "1")
  void decodesEncodedRepliesAtAnyFragmentSize(
      @ForAll("replies") Reply reply, @ForAll @IntRange(min = 1, max = 100) int fragmentSize) {
    byte[] encoded = encode(reply, RespVersion.RESP3);
    assertThat(Fragments.decodeAll(encoded, fragmentSize, new ReplyDecoder()::decode))
        .containsExactly(reply);
  }

  @Property(tries = 5000, seed = "1")
  void corruptInputGivesTheSameOutcomeWholeAndByteByByte(
      @ForAll("replies") Reply reply, @ForAll @IntRange(max = 40) int index, @ForAll byte value) {
    byte[] encoded = encode(reply, RespVersion.RESP3);
    encoded[index % encoded.length] = value;
    assertThat(decodeOrDescribeError(encoded, 1))
        .isEqualTo(decodeOrDescribeError(encoded, encoded.length));
  }

  @Property(tries = 100, seed = "1")
  void packedReplyEqualsTheReplyAndTakesAboutItsEncodedSize(
      @ForAll("replies") Reply element, @ForAll @IntRange(min = 7, max = 9_000) int fragmentSize) {
    Reply many = Reply.array(Collections.nCopies(2_000, element));
    Reply reply =
        Reply.array(
            Reply.OK,
            many,
            Reply.bulk(new byte[600]),
            Reply.array(many),
            Reply.bulk(new byte[70_000]));
    byte[] encoded = encode(reply, RespVersion.RESP3);
    ReplyDecoder decoder = new ReplyDecoder();

    List<Reply> decoded =
        Fragments.decodeAll(
            encoded, fragmentSize, in -> decoder.decode(in, RespVersion.RESP3, bytes -> true));

    assertThat(decoded).containsExactly(reply);
    PackedReplies packed = (PackedReplies) ((Reply.Array) decoded.get(0)).elements();
    assertThat(packed.getHeapBytes())
        .isBetween((long) encoded.length - 200, encoded.length * 9L / 8);
    assertThat(PackedReplies.mapElements(packed, (index, each) -> index == 0 ? Reply.NULL : each))
        .startsWith(Reply.NULL, many)
        .hasSameSizeAs(packed);
    assertThat(PackedReplies.concatenate(List.of(List.of(many), packed)))
        .startsWith(many, Reply.OK, many)
        .hasSize(packed.size() + 1);
  }

  @Property(tries = 200, seed = "1")
  void replyBeyondItsMemoryIsSkippedUpToTheNextReply(
      @ForAll("replies") Reply element,
      @ForAll @IntRange(min = 1, max = 9_000) int fragmentSize,
      @ForAll @IntRange(max = 90_000) int maxBytes) {
    Reply reply =
        Reply.map(
            Reply.array(Collections.nCopies(300, element)),
            Reply.array(Reply.bulk(new byte[100_000]), element));
    byte[] encoded = encode(Reply.array(reply, element), RespVersion.RESP3);
    byte[] bothReplies = Arrays.copyOfRange(encoded, "*2\r\n".length(), encoded.length);
    ReplyDecoder decoder = new ReplyDecoder();

    List<Reply> decoded =
        Fragments.decodeAll(
            bothReplies,
            fragmentSize,
            in -> decoder.decode(in, RespVersion.RESP3, bytes -> bytes <= maxBytes));

    assertThat(decoded).containsExactly(Reply.NULL, element);
  }

  @Test
  void encodesEachVersionAsSpecified() {
    assertThat(new String(encode(SAMPLE, RespVersion.RESP2), UTF_8))
        .isEqualTo("*2\r\n$3\r\nkey\r\n*4\r\n$-1\r\n*-1\r\n:-7\r\n$2\r\né\r\n");
    assertThat(new String(encode(SAMPLE, RespVersion.RESP3), UTF_8))
        .isEqualTo("%1\r\n$3\r\nkey\r\n~4\r\n_\r\n_\r\n:-7\r\n=6\r\ntxt:é\r\n");
  }

  @Test
  void encodesAndDecodesConsecutiveHeadersOfEveryShortLength() {
    List<Reply> integers = LongStream.rangeClosed(-10, 100_010).mapToObj(Reply::integer).toList();
    StringBuilder expected = new StringBuilder("*" + integers.size() + "\r\n");
    LongStream.rangeClosed(-10, 100_010).forEach(value -> expected.append(":" + value + "\r\n"));
    byte[] encoded = encode(Reply.array(integers), RespVersion.RESP2);
    assertThat(new String(encoded, UTF_8)).isEqualTo(expected.toString());
    assertThat(Fragments.decodeAll(encoded, 1001, new ReplyDecoder()::decode))
        .containsExactly(Reply.array(integers));
  }

  @Property(tries = 500, seed = "1")
  void encodesAnyInteger(@ForAll long value) {
    assertThat(new String(encode(Reply.integer(value), RespVersion.RESP2), UTF_8))
        .isEqualTo(":" + value + "\r\n");
  }

  @Property(tries = 200, seed = "1")
  void encodedMapHasTheEncodingOfAMap(@ForAll List<byte[]> values, @ForAll RespVersion version) {
    EncodedMapBuilder builder = new EncodedMapBuilder(0);
    List<Reply> elements = new ArrayList<>();
    for (byte[] value : values) {
      int keyLength = value.length / 3;
      builder.addBulk(value, keyLength, keyLength);
      builder.addBulk(value, 0, value.length);
      elements.addAll(List.of(Reply.bulk(value, keyLength, keyLength), Reply.bulk(value)));
    }
    assertThat(encode(builder.build(), version)).isEqualTo(encode(Reply.map(elements), version));
  }

  @Test
  void lineBreaksInAnErrorCannotInjectAReply() {
    assertThat(new String(encode(Reply.error("ERR a\r\n+OK"), RespVersion.RESP2), UTF_8))
        .isEqualTo("-ERR a  +OK\r\n");
  }

  @Test
  void errorOfAnyLengthCanBeDecoded() {
    byte[] encoded = encode(Reply.error("ERR " + "€".repeat(100_000)), RespVersion.RESP2);

    assertThat(new ReplyDecoder().decode(Unpooled.wrappedBuffer(encoded)))
        .asString()
        .contains("ERR €");
  }

  @Test
  void rejectsDeepNesting() {
    ByteBuf input = Unpooled.copiedBuffer("*1\r\n".repeat(1000), UTF_8);
    ReplyDecoder decoder = new ReplyDecoder();
    assertThatThrownBy(() -> decoder.decode(input))
        .hasMessageContaining("nesting exceeds depth 32");
  }

  private static Object decodeOrDescribeError(byte[] input, int fragmentSize) {
    try {
      return Fragments.decodeAll(input, fragmentSize, new ReplyDecoder()::decode);
    } catch (RespProtocolException e) {
      return e.getMessage();
    }
  }

  private static byte[] encode(Reply reply, RespVersion version) {
    ByteBuf out = Unpooled.buffer();
    reply.encode(out, version);
    return ByteBufUtil.getBytes(out);
  }
}
