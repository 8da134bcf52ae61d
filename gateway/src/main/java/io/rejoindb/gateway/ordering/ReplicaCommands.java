package io.rejoindb.gateway.ordering;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.resp.RequestLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Encodes the commands with which a replica runs several commands of one slot. */
public final class ReplicaCommands {
  private static final byte[] BATCH = encodeWord("RJ.BATCH");
  private static final byte[] READ_BATCH = encodeWord("RJ.BATCH_RO");
  private static final byte[] DO = encodeWord("DO");

  /** {@code RJ.ONCE}, a key and the token. */
  private static final int TOKEN_WORD_COUNT = 3;

  private static final int MAX_TOKEN_BYTES = Arguments.MAX_KEY_BYTES + 256;

  private ReplicaCommands() {}

  /** Returns whether a replica would refuse {@code words}, once they are enclosed in a token. */
  public static boolean isTooLarge(byte[][] words) {
    RequestLimits limits = RequestLimits.DEFAULT;
    return words.length > limits.maxArgumentCount() - TOKEN_WORD_COUNT
        || countBytes(words) > limits.maxRequestBytes() - MAX_TOKEN_BYTES;
  }

  static long countBytes(byte[][] words) {
    long byteCount = 0;
    for (byte[] word : words) {
      byteCount += word.length;
    }
    return byteCount;
  }

  public static byte[] encodeWord(String text) {
    return text.getBytes(US_ASCII);
  }

  /** Appends {@code DO count word...} to {@code words}. */
  public static void addStep(List<byte[]> words, byte[][] command) {
    words.add(DO);
    words.add(encodeWord(Integer.toString(command.length)));
    Collections.addAll(words, command);
  }

  static byte[][] encodeBatch(List<byte[][]> commands, byte[] key, boolean hasWrite) {
    List<byte[]> words = new ArrayList<>(2 + 5 * commands.size());
    words.add(hasWrite ? BATCH : READ_BATCH);
    words.add(key);
    commands.forEach(command -> addStep(words, command));
    return words.toArray(byte[][]::new);
  }
}
