package io.rejoindb.records.type.sortedset;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.resp.Doubles;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/** Converts scores between arguments, stored values and doubles. No score is NaN or minus zero. */
final class Scores {
  /** Bounds the time to parse an argument. No double needs a third of it. */
  private static final int MAX_ARGUMENT_BYTES = 5 << 10;

  private Scores() {}

  /** Throws a {@link CommandException} with {@code error} unless {@code argument} is a number. */
  static double parseArgument(byte[] argument, String error) {
    double score =
        argument.length > MAX_ARGUMENT_BYTES
            ? Double.NaN
            : Doubles.parseDouble(new String(argument, ISO_8859_1));
    if (Double.isNaN(score)) {
      throw new CommandException(error);
    }
    return normalizeZero(score);
  }

  static double normalizeZero(double score) {
    return score + 0.0;
  }

  static byte[] encodeScore(double score) {
    return Doubles.formatDouble(normalizeZero(score)).getBytes(ISO_8859_1);
  }

  static double decodeScore(byte[] value) {
    String text = new String(value, ISO_8859_1);
    return text.endsWith("inf") ? Doubles.parseDouble(text) : Double.parseDouble(text);
  }

  /** Returns the score in {@code value}, or nil if that is null. */
  static Reply createReply(byte @Nullable [] value) {
    return value == null ? Reply.NULL : Reply.float64(decodeScore(value));
  }
}
