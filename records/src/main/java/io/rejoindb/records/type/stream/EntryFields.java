package io.rejoindb.records.type.stream;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.reply.ElementReader;
import io.rejoindb.records.type.collection.StoredElement;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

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

  /** Passes a view of each word to {@code visitor}. Throws as {@link #countWords} does. */
  static void visitWords(byte[] value, Consumer<Reply.Bulk> visitor) {
    visitWords(
        index -> value[index],
        value.length,
        word -> visitor.accept(new Reply.Bulk(value, word.start, word.length)));
  }

  /** Throws a {@link CommandException} if {@code value} is malformed. */
  static int countWords(byte[] value) {
    return visitWords(index -> value[index], value.length, _ -> {});
  }

  static int countWords(KeyspaceReader keyspace, StoredElement element) {
    return visitWords(
        index -> element.readValueByte(keyspace, index), element.getValueLength(), _ -> {});
  }

  /** Returns the words of {@code element} as an array, of which any part may be streamed. */
  static Reply readWords(KeyspaceReader keyspace, StoredElement element) {
    int wordCount = countWords(keyspace, element);
    return new WordReader(element).readAggregate(keyspace, wordCount, Reply.AggregateKind.ARRAY);
  }

  /** Returns the number of words in the {@code valueLength} bytes that {@code bytes} returns. */
  private static int visitWords(IntUnaryOperator bytes, int valueLength, Consumer<Word> visitor) {
    int wordCount = 0;
    for (int offset = 0; offset < valueLength; wordCount++) {
      Word word = parseWord(bytes, valueLength, offset);
      visitor.accept(word);
      offset = word.start + word.length;
    }
    StreamSchema.checkFormat(wordCount > 0 && wordCount % 2 == 0);
    return wordCount;
  }

  private static Word parseWord(IntUnaryOperator bytes, int valueLength, int startOffset) {
    int offset = startOffset;
    int length = 0;
    for (; offset < valueLength && Character.isDigit(bytes.applyAsInt(offset)); offset++) {
      length = 10 * length + bytes.applyAsInt(offset) - '0';
    }
    int digitCount = offset - startOffset;
    StreamSchema.checkFormat(
        digitCount > 0
            && digitCount <= MAX_LENGTH_DIGITS
            && length < valueLength - offset
            && bytes.applyAsInt(offset) == ':');
    return new Word(offset + 1, length);
  }

  private record Word(int start, int length) {}

  private static final class WordReader extends ElementReader {
    private final StoredElement element;
    private int offset;

    WordReader(StoredElement element) {
      this.element = element;
    }

    @Override
    protected Reply readElement(KeyspaceReader keyspace) {
      Word word =
          parseWord(
              index -> element.readValueByte(keyspace, index), element.getValueLength(), offset);
      offset = word.start + word.length;
      return element.createValueReply(keyspace, word.start, word.length);
    }

    @Override
    protected List<RowRange> listRanges() {
      return element.listRanges();
    }

    @Override
    protected void suspend() {
      element.releaseBlock();
    }
  }
}
