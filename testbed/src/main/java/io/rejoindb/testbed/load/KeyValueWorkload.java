package io.rejoindb.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.history.WriteIds;
import io.rejoindb.testbed.load.Request.Answer;
import java.util.random.RandomGenerator;

/** {@code SET} and {@code GET} of unique values. */
record KeyValueWorkload(KeySpace keys, ValueSizes valueSizes) implements Workload {
  private static final byte[] SET = "SET".getBytes(UTF_8);
  private static final byte[] GET = "GET".getBytes(UTF_8);

  @Override
  public Request createWrite(int keyIndex, long writeId, RandomGenerator random) {
    byte[] value =
        Payloads.createValue(writeId, keys.getKeyId(keyIndex), valueSizes.drawByteCount(random));
    var action = new Action.Put(writeId);
    return new Request(
        keyIndex,
        new byte[][] {SET, keys.createKey(keyIndex), value},
        action,
        reply -> {
          if (!reply.equals(Reply.OK)) {
            throw new InvalidReplyException("expected OK");
          }
          return new Answer(Outcome.OK, action);
        });
  }

  @Override
  public Request createRead(int keyIndex, RandomGenerator random) {
    return createGet(keyIndex, false);
  }

  @Override
  public Request createReadBack(int keyIndex) {
    return createGet(keyIndex, true);
  }

  private Request createGet(int keyIndex, boolean isReadBack) {
    return new Request(
        keyIndex,
        new byte[][] {GET, keys.createKey(keyIndex)},
        new Action.Get(WriteIds.ABSENT, isReadBack),
        reply -> {
          long writeId =
              reply instanceof Reply.Null
                  ? WriteIds.ABSENT
                  : Payloads.verifyValue(reply, keys.getKeyId(keyIndex));
          return new Answer(Outcome.OK, new Action.Get(writeId, isReadBack));
        });
  }
}
