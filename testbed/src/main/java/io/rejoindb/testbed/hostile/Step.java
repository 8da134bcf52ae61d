package io.rejoindb.testbed.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.resp.RespEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One encoded request, and the check of its reply. */
record Step(ByteBuf request, ReplyCheck check) {
  /** Consumes one reply, and throws an {@link UnexpectedReplyException} if it is wrong. */
  interface ReplyCheck {
    void checkReply(ReplyInput input) throws IOException;
  }

  /** Creates a step whose {@code words} are byte arrays, or else are sent as text. */
  static Step create(ReplyCheck check, Object... words) {
    ByteBuf request = Unpooled.buffer(32);
    RespEncoder.writeRequest(request, Stream.of(words).map(Step::toBytes).toArray(byte[][]::new));
    return new Step(request, check);
  }

  /** Creates a step whose reply is the single line {@code expectedLine}, such as {@code +OK}. */
  static Step expectLine(String expectedLine, Object... words) {
    return create(input -> input.expectLine(expectedLine), words);
  }

  static Step expectLines(List<String> expectedLines, Object... words) {
    ReplyCheck check =
        input -> {
          for (String expectedLine : expectedLines) {
            input.expectLine(expectedLine);
          }
        };
    return create(check, words);
  }

  /** Creates a step whose reply is the last page of {@code RJ.RANGE}. */
  static Step expectPage(List<String> expectedKeys, byte[] expectedValue, Object... words) {
    ReplyCheck check =
        input -> {
          input.expectLine("*2");
          input.expectLine("$-1");
          input.expectLine("*" + expectedKeys.size());
          for (String expectedKey : expectedKeys) {
            input.expectLine("*3");
            input.expectBulk(expectedKey);
            var _ = input.readLine(); // The version.
            input.expectBulk(expectedValue);
          }
        };
    return create(check, words);
  }

  static Step expectBulk(byte[] expectedValue, Object... words) {
    return create(input -> input.expectBulk(expectedValue), words);
  }

  /** Returns {@code steps} between {@code MULTI} and {@code EXEC}. */
  static List<Step> wrapInTransaction(List<Step> steps) {
    List<Step> wrapped = new ArrayList<>(List.of(expectLine("+OK", "MULTI")));
    steps.forEach(
        step -> wrapped.add(new Step(step.request, input -> input.expectLine("+QUEUED"))));
    ReplyCheck checkAll =
        input -> {
          input.expectLine("*" + steps.size());
          for (Step step : steps) {
            step.check.checkReply(input);
          }
        };
    wrapped.add(create(checkAll, "EXEC"));
    return wrapped;
  }

  private static byte[] toBytes(Object word) {
    return word instanceof byte[] bytes ? bytes : word.toString().getBytes(UTF_8);
  }
}
