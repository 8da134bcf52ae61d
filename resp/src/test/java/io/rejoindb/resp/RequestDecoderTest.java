package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestDecoderTest {
  private static final RequestLimits SMALL_LIMITS = new RequestLimits(4, 6, 3);

  @Property(tries = 200, seed = "1")
  void decodesEncodedRequestsAtAnyFragmentSize(
      @ForAll @Size(max = 4) List<@Size(min = 1, max = 100) List<@Size(max = 50) byte[]>> requests,
      @ForAll @IntRange(min = 1, max = 200) int fragmentSize) {
    List<byte[][]> expected = requests.stream().map(list -> list.toArray(new byte[0][])).toList();
    ByteBuf encoded = Unpooled.buffer();
    expected.forEach(request -> RespEncoder.writeRequest(encoded, request));
    RequestDecoder decoder = new RequestDecoder(RequestLimits.DEFAULT);

    List<byte[][]> decoded =
        Fragments.decodeAll(ByteBufUtil.getBytes(encoded), fragmentSize, decoder::decode);

    assertThat(decoded.toArray()).isEqualTo(expected.toArray());
  }

  @Property(tries = 20_000, seed = "1")
  void arbitraryInputGivesTheSameOutcomeWholeAndByteByByte(
      @ForAll
          @StringLength(max = 40)
          @Chars({'*', '$', '\n', '\r', '1', '2', '9', '-', ' ', '"', '\\', 'x'})
          String input,
      @ForAll boolean startsAsArray) {
    String request = (startsAsArray ? "*2\r\n$" : "") + input;
    assertThat(describeOutcome(request, 1)).isEqualTo(describeOutcome(request, 1000));
  }

  @Test
  void decodesInlineCommandsAndSkipsEmptyRequests() {
    assertThat(describeOutcome("\r\n*0\r\n*-1\r\n set  \"a b\\x41\\n\" 'it\\'s' \"\"\r\nPING\n", 3))
        .isEqualTo("[set, a bA\n, it's, ][PING]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*x\r\n",
        "*\r\n",
        "*99999999999999999999\r\n",
        "*1\r\n:1\r\n",
        "*1\r\n$-1\r\n",
        "*1\r\n$1\r\nab\r\n",
        "get \"a\r\n",
        "DEL /key HTTP/1.1\r\n",
        "\026\003\001\r\nFLUSHALL\r\n",
        "\000\003\r\nFLUSHALL\r\n",
        "get \"a\"b\r\n"
      })
  void rejectsMalformedInput(String input) {
    assertThat(describeOutcome(input, 1)).startsWith("Protocol error: ");
  }

  @Test
  void rejectsAnEndlessLine() {
    assertThat(describeOutcome("a".repeat(70_000), 1000)).contains("line exceeds 65536 bytes");
  }

  @Test
  void rejectsAnOversizedArgumentBeforeItsPayloadArrives() {
    ByteBuf header = Unpooled.copiedBuffer("*2\r\n$8388609\r\n", ISO_8859_1);
    RequestDecoder decoder = new RequestDecoder(RequestLimits.DEFAULT);

    assertThatThrownBy(() -> decoder.decode(header))
        .isInstanceOf(RequestTooLargeException.class)
        .hasMessage("argument size in bytes 8388609 exceeds the limit of 8388608");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*2\r\n$5\r\nhello\r\n$5\r\nhello\r\n",
        "*2\r\n$4\r\nabcd\r\n$3\r\nabc\r\n",
        "*4\r\n$0\r\n\r\n$0\r\n\r\n$0\r\n\r\n$0\r\n\r\n"
      })
  void reportsAnOversizedRequestOnceAndDecodesTheNext(String request) {
    assertThat(describeOutcome(request + "*1\r\n$4\r\nPING\r\n", 2)).isEqualTo("[too large][PING]");
  }

  /** Quadratic behaviour would copy 35 TB. */
  @Test
  @Timeout(30)
  void decodesTheLargestArgumentByteByByte() {
    byte[] value = new byte[RequestLimits.DEFAULT.maxArgumentBytes()];
    value[value.length - 1] = 7;
    ByteBuf encoded = Unpooled.buffer();
    RespEncoder.writeRequest(encoded, value);
    RequestDecoder decoder = new RequestDecoder(RequestLimits.DEFAULT);

    List<byte[][]> decoded = Fragments.decodeAll(ByteBufUtil.getBytes(encoded), 1, decoder::decode);

    assertThat(Arrays.equals(decoded.get(0)[0], value)).isTrue();
  }

  /** Returns the requests and errors in order. Any other exception fails the test. */
  private static String describeOutcome(String input, int fragmentSize) {
    RequestDecoder decoder = new RequestDecoder(SMALL_LIMITS);
    StringBuilder outcome = new StringBuilder();
    try {
      Fragments.decodeAll(
          input.getBytes(ISO_8859_1), fragmentSize, in -> appendNext(decoder, in, outcome));
    } catch (RespProtocolException e) {
      outcome.append(e.getMessage());
    }
    return outcome.toString();
  }

  private static StringBuilder appendNext(
      RequestDecoder decoder, ByteBuf in, StringBuilder outcome) {
    try {
      byte[][] request = decoder.decode(in);
      return request == null
          ? null
          : outcome.append(
              Arrays.stream(request).map(word -> new String(word, ISO_8859_1)).toList());
    } catch (RequestTooLargeException e) {
      return outcome.append("[too large]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*2\r\n$4\r\nECHO\r\n$5000\r\n", "ECHO "})
  void stopsWhileTheMemoryGateRefusesAndThenContinues(String prefix) {
    long[] limitBytes = {4_000};
    RequestDecoder decoder =
        new RequestDecoder(RequestLimits.DEFAULT, bytes -> bytes <= limitBytes[0]);
    ByteBuf in = Unpooled.copiedBuffer(prefix + "x".repeat(5_000) + "\r\n", ISO_8859_1);

    assertThat(decoder.decode(in)).isNull();
    assertThat(in.readableBytes()).isGreaterThan(4_000);
    assertThat(decoder.hasPartialRequest()).isTrue();

    limitBytes[0] = 1 << 20;
    assertThat(decoder.decode(in)[1]).asString().isEqualTo("x".repeat(5_000));
    assertThat(decoder.hasPartialRequest()).isFalse();
  }

  @Test
  void asksForTheOverheadOfEmptyArguments() {
    RequestDecoder decoder = new RequestDecoder(RequestLimits.DEFAULT, bytes -> bytes < 1 << 20);
    ByteBuf in =
        Unpooled.copiedBuffer(
            "*100000\r\n" + "$0\r\n\r\n".repeat(100_000) + "PING\r\n", ISO_8859_1);

    assertThat(decoder.decode(in)).isNull();
    assertThat(decoder.tryDiscardRequest()).isTrue();
    assertThat(decoder.decode(in)[0]).asString().isEqualTo("PING");
  }
}
