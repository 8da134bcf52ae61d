package io.rejoindb.commands.syntax;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** Valkey's patterns: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and backslash escapes. */
public record GlobPattern(byte[] pattern) {
  public static final GlobPattern ANY = new GlobPattern(new byte[] {'*'});

  private static final int NO_MATCH = -1;

  public GlobPattern {
    if (pattern.length > Arguments.MAX_KEY_BYTES) {
      throw CommandException.ofRequestLimit(
          "ERR pattern exceeds the limit of " + Arguments.MAX_KEY_BYTES + " bytes");
    }
  }

  /** Like {@link #matches(byte[])}, but passes the worst case's work to {@code workCounter}. */
  public boolean matches(LongConsumer workCounter, byte[] text) {
    workCounter.accept((long) pattern.length * text.length / 2);
    return matches(text);
  }

  /** Takes at most the product of the two lengths in time: only the last star is retried. */
  public boolean matches(byte[] text) {
    int patternIndex = 0;
    int textIndex = 0;
    int retryPatternIndex = NO_MATCH;
    int retryTextIndex = 0;
    while (textIndex < text.length) {
      if (patternIndex < pattern.length && pattern[patternIndex] == '*') {
        retryPatternIndex = ++patternIndex;
        retryTextIndex = textIndex;
        continue;
      }
      patternIndex = matchByte(patternIndex, text[textIndex++]);
      if (patternIndex == NO_MATCH) {
        if (retryPatternIndex == NO_MATCH) {
          return false;
        }
        patternIndex = retryPatternIndex;
        textIndex = ++retryTextIndex;
      }
    }
    while (patternIndex < pattern.length && pattern[patternIndex] == '*') {
      patternIndex++;
    }
    return patternIndex == pattern.length;
  }

  /** Returns the bytes that every match starts with. */
  public byte[] getLiteralPrefix() {
    int length = 0;
    while (length < pattern.length && "*?[\\".indexOf(pattern[length]) < 0) {
      length++;
    }
    return Arrays.copyOf(pattern, length);
  }

  /** Returns the index after the element at {@code index} if that matches {@code value}. */
  private int matchByte(int index, byte value) {
    if (index == pattern.length) {
      return NO_MATCH;
    }
    if (pattern[index] == '?') {
      return index + 1;
    }
    if (pattern[index] == '[') {
      return matchClass(index + 1, value);
    }
    int literalIndex = pattern[index] == '\\' && index + 1 < pattern.length ? index + 1 : index;
    return pattern[literalIndex] == value ? literalIndex + 1 : NO_MATCH;
  }

  private int matchClass(int startIndex, byte value) {
    boolean isNegated = startIndex < pattern.length && pattern[startIndex] == '^';
    boolean isMember = false;
    int index = isNegated ? startIndex + 1 : startIndex;
    for (; index < pattern.length && pattern[index] != ']'; index++) {
      if (pattern[index] == '\\' && index + 1 < pattern.length) {
        isMember |= pattern[++index] == value;
      } else if (index + 2 < pattern.length && pattern[index + 1] == '-') {
        byte first = pattern[index];
        byte last = pattern[index + 2];
        isMember |= value >= Math.min(first, last) && value <= Math.max(first, last);
        index += 2;
      } else {
        isMember |= pattern[index] == value;
      }
    }
    return isMember == isNegated ? NO_MATCH : Math.min(index + 1, pattern.length);
  }
}
