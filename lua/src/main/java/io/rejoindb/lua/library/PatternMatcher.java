package io.rejoindb.lua.library;

import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.NumberText;
import java.util.Arrays;
import java.util.HexFormat;

/** Matches a Lua pattern by backtracking. Every step counts as work. */
final class PatternMatcher {
  static final int NO_MATCH = -1;

  private static final int MAX_CAPTURE_COUNT = 32;
  private static final int UNFINISHED = -1;
  private static final int POSITION = -2;
  private static final int STEP_WORK = 3;

  private final String text;
  private final String pattern;
  private final Meter meter;
  private final int[] captureStarts = new int[MAX_CAPTURE_COUNT];

  /** The index after each capture, or {@link #UNFINISHED} or {@link #POSITION}. */
  private final int[] captureEnds = new int[MAX_CAPTURE_COUNT];

  private int captureCount;
  private int matchStart;
  private int matchEnd;

  PatternMatcher(String text, String pattern, Meter meter) {
    meter.countWork(2 * MAX_CAPTURE_COUNT);
    this.text = text;
    this.pattern = pattern;
    this.meter = meter;
  }

  /** Matches the pattern from {@code patternIndex} on, and returns the index after the match. */
  int matchAt(int textIndex, int patternIndex) {
    captureCount = 0;
    matchStart = textIndex;
    matchEnd = matchRest(textIndex, patternIndex, 0);
    return matchEnd;
  }

  String getMatch() {
    return StringLibrary.copyRange(text, matchStart, matchEnd, meter);
  }

  int getCaptureCount() {
    return captureCount;
  }

  /** The first capture of a pattern without any is the whole match. */
  Object getCapture(int index) {
    if (index >= captureCount) {
      if (index > 0) {
        throw new LuaError("invalid capture index");
      }
      return getMatch();
    }
    return switch (captureEnds[index]) {
      case UNFINISHED -> throw new LuaError("unfinished capture");
      case POSITION -> captureStarts[index] + 1.0;
      default -> StringLibrary.copyRange(text, captureStarts[index], captureEnds[index], meter);
    };
  }

  Object[] getCaptures() {
    Object[] captures = new Object[Math.max(captureCount, 1)];
    Arrays.setAll(captures, this::getCapture);
    return captures;
  }

  private int peekPattern(int index) {
    return index < pattern.length() ? pattern.charAt(index) : -1;
  }

  private int matchRest(int textStart, int patternStart, int depth) {
    meter.checkNesting(depth);
    int textIndex = textStart;
    int patternIndex = patternStart;
    while (textIndex != NO_MATCH && patternIndex < pattern.length()) {
      meter.countWork(STEP_WORK);
      int first = peekPattern(patternIndex);
      int second = peekPattern(patternIndex + 1);
      if (first == '(') {
        return openCapture(textIndex, patternIndex, depth + 1);
      } else if (first == ')') {
        return closeCapture(textIndex, patternIndex, depth + 1);
      } else if (first == '$' && second < 0) {
        return textIndex == text.length() ? textIndex : NO_MATCH;
      } else if (first == '%' && second == 'b') {
        textIndex = matchBalanced(textIndex, patternIndex + 2);
        patternIndex += 4;
      } else if (first == '%' && second == 'f') {
        int endIndex = findFrontierEnd(patternIndex + 2);
        textIndex = isFrontier(textIndex, patternIndex + 2, endIndex) ? textIndex : NO_MATCH;
        patternIndex = endIndex;
      } else if (first == '%' && second >= '0' && second <= '9') {
        textIndex = matchCapture(textIndex, second - '1');
        patternIndex += 2;
      } else {
        int endIndex = findClassEnd(patternIndex);
        int suffix = peekPattern(endIndex);
        if (suffix == '?' || suffix == '*' || suffix == '+' || suffix == '-') {
          return matchRepetition(textIndex, patternIndex, endIndex, depth + 1);
        }
        textIndex = matchesAt(textIndex, patternIndex, endIndex) ? textIndex + 1 : NO_MATCH;
        patternIndex = endIndex;
      }
    }
    return textIndex;
  }

  private int matchRepetition(int textIndex, int classIndex, int suffixIndex, int depth) {
    char suffix = pattern.charAt(suffixIndex);
    int index = textIndex;
    if (suffix == '-') {
      int result;
      while ((result = matchRest(index, suffixIndex + 1, depth)) == NO_MATCH
          && matchesAt(index, classIndex, suffixIndex)) {
        index++;
      }
      return result;
    }
    while ((suffix != '?' || index == textIndex) && matchesAt(index, classIndex, suffixIndex)) {
      index++;
    }
    for (int minIndex = textIndex + (suffix == '+' ? 1 : 0); index >= minIndex; index--) {
      int result = matchRest(index, suffixIndex + 1, depth);
      if (result != NO_MATCH) {
        return result;
      }
    }
    return NO_MATCH;
  }

  private int openCapture(int textIndex, int patternIndex, int depth) {
    if (captureCount == MAX_CAPTURE_COUNT) {
      throw new LuaError("too many captures");
    }
    boolean isPosition = peekPattern(patternIndex + 1) == ')';
    captureStarts[captureCount] = textIndex;
    captureEnds[captureCount++] = isPosition ? POSITION : UNFINISHED;
    int result = matchRest(textIndex, patternIndex + (isPosition ? 2 : 1), depth);
    captureCount -= result == NO_MATCH ? 1 : 0;
    return result;
  }

  private int closeCapture(int textIndex, int patternIndex, int depth) {
    int index = captureCount - 1;
    while (index >= 0 && captureEnds[index] != UNFINISHED) {
      index--;
    }
    if (index < 0) {
      throw new LuaError("invalid pattern capture");
    }
    captureEnds[index] = textIndex;
    int result = matchRest(textIndex, patternIndex + 1, depth);
    captureEnds[index] = result == NO_MATCH ? UNFINISHED : textIndex;
    return result;
  }

  private int matchCapture(int textIndex, int index) {
    if (index < 0 || index >= captureCount || captureEnds[index] == UNFINISHED) {
      throw new LuaError("invalid capture index");
    }
    int length = captureEnds[index] - captureStarts[index];
    meter.countWork(Math.max(length, 0));
    return length >= 0 && text.regionMatches(textIndex, text, captureStarts[index], length)
        ? textIndex + length
        : NO_MATCH;
  }

  private int matchBalanced(int textIndex, int patternIndex) {
    int opening = peekPattern(patternIndex);
    int closing = peekPattern(patternIndex + 1);
    if (closing < 0) {
      throw new LuaError("unbalanced pattern");
    }
    if (textIndex == text.length() || text.charAt(textIndex) != opening) {
      return NO_MATCH;
    }
    for (int index = textIndex + 1, openCount = 1; index < text.length(); index++) {
      meter.countWork(1);
      char character = text.charAt(index);
      openCount += character == closing ? -1 : character == opening ? 1 : 0;
      if (openCount == 0) {
        return index + 1;
      }
    }
    return NO_MATCH;
  }

  private int findFrontierEnd(int setIndex) {
    if (peekPattern(setIndex) != '[') {
      throw new LuaError("missing '[' after '%%f' in pattern".formatted());
    }
    return findClassEnd(setIndex);
  }

  private boolean isFrontier(int textIndex, int setIndex, int endIndex) {
    return !isInSet(textIndex == 0 ? 0 : text.charAt(textIndex - 1), setIndex, endIndex)
        && isInSet(textIndex == text.length() ? 0 : text.charAt(textIndex), setIndex, endIndex);
  }

  /** Returns the index after the class of one character that starts at {@code classIndex}. */
  private int findClassEnd(int classIndex) {
    int first = peekPattern(classIndex);
    if (first == '%' && classIndex + 1 == pattern.length()) {
      throw new LuaError("malformed pattern (ends with '%')");
    }
    if (first != '[') {
      return classIndex + (first == '%' ? 2 : 1);
    }
    int index = classIndex + (peekPattern(classIndex + 1) == '^' ? 2 : 1);
    do {
      meter.countWork(1);
      if (index >= pattern.length()) {
        throw new LuaError("malformed pattern (missing ']')");
      }
      index += peekPattern(index) == '%' ? 2 : 1;
    } while (peekPattern(index) != ']');
    return index + 1;
  }

  private boolean matchesAt(int textIndex, int classIndex, int endIndex) {
    meter.countWork(STEP_WORK);
    if (textIndex >= text.length()) {
      return false;
    }
    int character = text.charAt(textIndex);
    return switch (pattern.charAt(classIndex)) {
      case '.' -> true;
      case '%' -> isInClass(character, pattern.charAt(classIndex + 1));
      case '[' -> isInSet(character, classIndex, endIndex);
      default -> pattern.charAt(classIndex) == character;
    };
  }

  private boolean isInSet(int character, int setIndex, int endIndex) {
    meter.countWork(endIndex - setIndex);
    boolean isNegated = pattern.charAt(setIndex + 1) == '^';
    for (int index = setIndex + (isNegated ? 2 : 1); index < endIndex - 1; index++) {
      char first = pattern.charAt(index);
      boolean isMember;
      if (first == '%') {
        isMember = isInClass(character, pattern.charAt(++index));
      } else if (pattern.charAt(index + 1) == '-' && index + 3 < endIndex) {
        index += 2;
        isMember = character >= first && character <= pattern.charAt(index);
      } else {
        isMember = character == first;
      }
      if (isMember) {
        return !isNegated;
      }
    }
    return isNegated;
  }

  private static boolean isInClass(int character, char name) {
    boolean isNegated = name >= 'A' && name <= 'Z';
    boolean isAscii = character < 0x80;
    return switch (isNegated ? Character.toLowerCase(name) : name) {
      case 'a' -> isNegated != (isAscii && Character.isLetter(character));
      case 'c' -> isNegated != (isAscii && Character.isISOControl(character));
      case 'd' -> isNegated != (isAscii && Character.isDigit(character));
      case 'l' -> isNegated != (isAscii && Character.isLowerCase(character));
      case 'p' ->
          isNegated
              != (character > ' ' && character <= '~' && !Character.isLetterOrDigit(character));
      case 's' -> isNegated != NumberText.isSpace(character);
      case 'u' -> isNegated != (isAscii && Character.isUpperCase(character));
      case 'w' -> isNegated != (isAscii && Character.isLetterOrDigit(character));
      case 'x' -> isNegated != HexFormat.isHexDigit(character);
      case 'z' -> isNegated != (character == 0);
      default -> name == character;
    };
  }
}
