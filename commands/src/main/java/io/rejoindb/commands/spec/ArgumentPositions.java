package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Numbers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Where the keys, or the values, are among the words of a command. The first three components are
 * those of the reply of {@code COMMAND}.
 *
 * @param first the index of the first one, or 0 if there is none
 * @param last the index of the last one that is always present; negative to count from the end
 * @param step the distance between two of them
 * @param countIndex the index of a word that says how many follow it, or 0 if there is none
 */
public record ArgumentPositions(int first, int last, int step, int countIndex) {
  public static final ArgumentPositions NONE = new ArgumentPositions(0, 0, 0, 0);

  /** The keys of {@code BLPOP}, which a timeout follows. */
  static final ArgumentPositions BEFORE_TIMEOUT = between(1, -2);

  /** The keys of {@code BLMPOP}, which follow a timeout and their number. */
  static final ArgumentPositions AFTER_TIMEOUT_AND_COUNT = new ArgumentPositions(3, 3, 1, 2);

  public static ArgumentPositions at(int index) {
    return between(index, index);
  }

  public static ArgumentPositions between(int first, int last) {
    return new ArgumentPositions(first, last, 1, 0);
  }

  /** Returns every {@code step}th position from {@code first} to the end of the command. */
  public static ArgumentPositions from(int first, int step) {
    return new ArgumentPositions(first, -1, step, 0);
  }

  /** Returns the positions whose number is the first argument. */
  static ArgumentPositions afterCount(int step) {
    return new ArgumentPositions(2, 2, step, 1);
  }

  /** Returns the words at these positions. {@code words} must have a valid arity. */
  List<byte[]> selectWords(byte[][] words) {
    List<byte[]> selected = new ArrayList<>();
    visitWords(words, selected::add);
    return selected;
  }

  void visitWords(byte[][] words, Consumer<byte[]> visitor) {
    int lastIndex = findLastIndex(words);
    for (int index = first; index <= lastIndex; index = getNextIndex(index)) {
      visitor.accept(words[index]);
    }
  }

  /** Returns -1 if there is no position. An invalid count is left for the handler to report. */
  int findLastIndex(byte[][] words) {
    if (countIndex > 0) {
      Long count = Numbers.parseLong(words[countIndex]);
      int maxCount = (words.length - countIndex - 1) / step;
      return countIndex
          + 1
          + step * (count == null || count < 1 || count > maxCount ? 0 : count.intValue() - 1);
    }
    if (first == 0) {
      return -1;
    }
    return last < 0 ? words.length + last : last;
  }

  int getNextIndex(int index) {
    return index + step == countIndex ? countIndex + 1 : index + step;
  }
}
