package io.rejoindb.commands.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The words of one command. Index 0 is its name. Parse failures throw Valkey's errors. */
public record Arguments(String commandName, byte[][] words) {
  /** The maximum length of a key. */
  public static final int MAX_KEY_BYTES = 4 << 10;

  private static final int MAX_QUOTED_LENGTH = 128;

  public int getCount() {
    return words.length;
  }

  public byte[] getKey() {
    return words[1];
  }

  /** Returns a word, and throws a syntax error if there is none at {@code index}. */
  public byte[] getBytes(int index) {
    if (index >= words.length) {
      throw createSyntaxError();
    }
    return words[index];
  }

  public List<byte[]> getWordsFrom(int startIndex) {
    return Arrays.asList(words).subList(startIndex, words.length);
  }

  /** Returns the start of a word, for an error message. */
  public String getText(int index) {
    byte[] word = getBytes(index);
    return new String(word, 0, Math.min(word.length, MAX_QUOTED_LENGTH), UTF_8);
  }

  /** Returns a word in upper case, to be compared with keywords. */
  public String getKeyword(int index) {
    return getText(index).toUpperCase(Locale.ROOT);
  }

  /** Like a comparison with {@link #getKeyword}, without an allocation. */
  public boolean isKeyword(int index, String keyword) {
    return equalsIgnoreCase(getBytes(index), keyword);
  }

  /** Returns whether {@code word} is the ASCII string {@code text}, in any letter case. */
  public static boolean equalsIgnoreCase(byte[] word, String text) {
    if (word.length != text.length()) {
      return false;
    }
    for (int index = 0; index < word.length; index++) {
      if (convertToLowerCase(word[index]) != convertToLowerCase(text.charAt(index))) {
        return false;
      }
    }
    return true;
  }

  private static int convertToLowerCase(int character) {
    return character >= 'A' && character <= 'Z' ? character + ('a' - 'A') : character;
  }

  public long getLong(int index) {
    return Numbers.requireLong(getBytes(index));
  }

  /**
   * Returns an integer of at least {@code minValue}, and throws {@code error} for any other word.
   */
  public long getLong(int index, long minValue, String error) {
    long value = Numbers.requireLong(getBytes(index), error);
    if (value < minValue) {
      throw new CommandException(error);
    }
    return value;
  }

  /** Throws an arity error unless the words from {@code startIndex} on are pairs. */
  public void checkPairs(int startIndex) {
    if ((words.length - startIndex) % 2 != 0) {
      throw createArityError(commandName);
    }
  }

  public static void checkKeyLength(byte[] key) {
    if (key.length > MAX_KEY_BYTES) {
      throw CommandException.ofRequestLimit(
          "ERR key of %d bytes exceeds the limit of %d bytes".formatted(key.length, MAX_KEY_BYTES));
    }
  }

  public static CommandException createSyntaxError() {
    return new CommandException("ERR syntax error");
  }

  public static CommandException createArityError(String commandName) {
    return new CommandException("ERR wrong number of arguments for '" + commandName + "' command");
  }

  /** Compares with the lower-case {@code prefix} in any letter case, without allocating. */
  public static boolean startsWith(byte[] word, String prefix) {
    if (word.length < prefix.length()) {
      return false;
    }
    for (int index = 0; index < prefix.length(); index++) {
      if (convertToLowerCase(word[index]) != prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
