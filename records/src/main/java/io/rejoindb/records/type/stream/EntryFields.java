package io.rejoindb.records.type.stream;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The value of an entry: each of its field names and values as {@code length:bytes}. */
final class EntryFields {
  private static final int MAX_LENGTH_DIGITS = 9;

  private EntryFields() {}

  static byte[] encode(List<byte[]> words) {
    int size = 0;
    for (byte[] word : words) {
      size += Integer.toString(word.length).length() + 1 + word.length;
    }
    ByteBuffer value = ByteBuffer.allocate(size);
    words.forEach(word -> value.put(Numbers.formatLong(word.length)).put((byte) ':').put(word));
    return value.array();
  }

  /** Returns views of {@code value}, or throws a {@link CommandException} if it is malformed. */
  static List<Reply> decode(byte[] value) {
    List<Reply> words = new ArrayList<>();
    for (int offset = 0; offset < value.length; ) {
      int startOffset = offset;
      int length = 0;
      for (; offset < value.length && Character.isDigit(value[offset]); offset++) {
        length = 10 * length + value[offset] - '0';
      }
      int digitCount = offset - startOffset;
      StreamSchema.checkFormat(
          digitCount > 0
              && digitCount <= MAX_LENGTH_DIGITS
              && length < value.length - offset
              && value[offset] == ':');
      words.add(Reply.bulk(value, offset + 1, length));
      offset += 1 + length;
    }
    StreamSchema.checkFormat(!words.isEmpty() && words.size() % 2 == 0);
    return words;
  }
}
