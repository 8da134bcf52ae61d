package io.rejoindb.lua.library;

import static io.rejoindb.lua.value.Values.NIL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.NumberText;
import io.rejoindb.lua.value.TextBuffer;
import io.rejoindb.lua.value.Values;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** {@code cjson.decode}, with its names of tokens in error messages. */
final class JsonDecoder {
  private static final String PUNCTUATION = "{}[]:,";
  private static final int TOKEN_WORK = 8;
  private static final Pattern INVALID_NUMBER =
      Pattern.compile("\\+|-?(0[x\\d]|inf|nan)", Pattern.CASE_INSENSITIVE);

  /** The first six are in the order of {@link #PUNCTUATION}. */
  private enum Token {
    OBJ_BEGIN,
    OBJ_END,
    ARR_BEGIN,
    ARR_END,
    COLON,
    COMMA,
    STRING,
    NUMBER,
    BOOLEAN,
    NULL,
    END,
    /** Its value is the description. */
    ERROR
  }

  private static final List<Token> TOKENS = List.of(Token.values());

  private final String input;
  private final JsonOptions options;
  private final Meter meter;
  private int index;
  private int tokenIndex;
  private Token token = Token.END;
  private Object tokenValue = NIL;

  private JsonDecoder(String input, JsonOptions options, Meter meter) {
    this.input = input;
    this.options = options;
    this.meter = meter;
  }

  static Object decodeArgument(Call call, JsonOptions options) {
    call.checkArgument(call.getCount() == 1, 1, "expected 1 argument");
    JsonDecoder decoder = new JsonDecoder(call.requireString(1), options, call.getMeter());
    decoder.advance();
    Object value = decoder.readValue(1);
    decoder.expectToken(Token.END, "the end");
    return value;
  }

  /** Reads the value that starts with the current token, and advances to the token after it. */
  private Object readValue(int depth) {
    Object value = tokenValue;
    if (token == Token.OBJ_BEGIN || token == Token.ARR_BEGIN) {
      if (depth > options.maxDecodedDepth) {
        throw new LuaError(
            "Found too many nested data structures (" + depth + ") at character " + index);
      }
      meter.checkNesting(depth);
      boolean isObject = token == Token.OBJ_BEGIN;
      Token closing = isObject ? Token.OBJ_END : Token.ARR_END;
      LuaTable table = new LuaTable(meter);
      advance();
      for (int number = 1; token != closing; number++) {
        if (number > 1) {
          expectToken(Token.COMMA, isObject ? "comma or object end" : "comma or array end");
          advance();
        }
        table.put(isObject ? readKey() : (Object) (double) number, readValue(depth + 1));
      }
      value = table;
    } else if (token.compareTo(Token.STRING) < 0 || token.compareTo(Token.NULL) > 0) {
      throw createError("value");
    }
    advance();
    return value;
  }

  private Object readKey() {
    expectToken(Token.STRING, "object key string");
    Object key = tokenValue;
    advance();
    expectToken(Token.COLON, "colon");
    advance();
    return key;
  }

  private void expectToken(Token expected, String description) {
    if (token != expected) {
      throw createError(description);
    }
  }

  private LuaError createError(String expected) {
    return new LuaError(
        "Expected %s but found %s at character %d"
            .formatted(expected, token == Token.ERROR ? tokenValue : "T_" + token, tokenIndex + 1));
  }

  private int peek() {
    return index < input.length() ? input.charAt(index) : 0;
  }

  private void advance() {
    int startIndex = index;
    while (peek() == ' ' || peek() == '\t' || peek() == '\n' || peek() == '\r') {
      index++;
    }
    tokenIndex = index;
    token = readToken();
    meter.countWork((long) TOKEN_WORK + index - startIndex);
  }

  private Token readToken() {
    int first = peek();
    int punctuationIndex = PUNCTUATION.indexOf(first);
    if (first == 0 || punctuationIndex >= 0) {
      index++;
      return first == 0 ? Token.END : TOKENS.get(punctuationIndex);
    }
    if (first == '"') {
      return readString();
    }
    if (tryReadWord("true", true) || tryReadWord("false", false)) {
      return Token.BOOLEAN;
    }
    if (tryReadWord("null", Values.NULL_USERDATA)) {
      return Token.NULL;
    }
    boolean isNumeric = first == '-' || (first >= '0' && first <= '9');
    if (isNumeric
        ? options.decodesInvalidNumbers || !isInvalidNumber()
        : options.decodesInvalidNumbers && isInvalidNumber()) {
      NumberText.Prefix number = NumberText.parsePrefix(input, index, meter);
      if (number == null) {
        return fail("invalid number");
      }
      index = number.endIndex();
      tokenValue = number.value();
      return Token.NUMBER;
    }
    return fail(isNumeric ? "invalid number" : "invalid token");
  }

  private boolean isInvalidNumber() {
    meter.countWork(8 * TOKEN_WORK);
    return INVALID_NUMBER.matcher(input).region(index, input.length()).lookingAt();
  }

  private boolean tryReadWord(String word, Object value) {
    boolean isPresent = input.startsWith(word, index);
    index += isPresent ? word.length() : 0;
    tokenValue = value;
    return isPresent;
  }

  private Token fail(String description) {
    tokenIndex = index;
    tokenValue = description;
    return Token.ERROR;
  }

  private Token readString() {
    TextBuffer text = null;
    int copiedIndex = ++index;
    while (peek() != '"') {
      if (peek() == 0) {
        return fail("unexpected end of string");
      }
      if (peek() != '\\') {
        index++;
        continue;
      }
      text = (text != null ? text : new TextBuffer(meter)).append(input, copiedIndex, index);
      char letter = index + 1 < input.length() ? input.charAt(index + 1) : 0;
      int escapeIndex = JsonEncoder.ESCAPE_LETTERS.indexOf(letter);
      if (escapeIndex >= 0) {
        text.append(JsonEncoder.ESCAPED_CHARACTERS.charAt(escapeIndex));
        index += 2;
      } else if (letter != 'u' || !tryReadCodePoint(text)) {
        return fail(letter == 'u' ? "invalid unicode escape code" : "invalid escape code");
      }
      copiedIndex = index;
    }
    tokenValue =
        text == null
            ? StringLibrary.copyRange(input, copiedIndex, index, meter)
            : text.append(input, copiedIndex, index).build();
    index++;
    return Token.STRING;
  }

  private boolean tryReadCodePoint(TextBuffer text) {
    int unit = parseCodeUnit(index);
    int codePoint = unit;
    if (Character.isSurrogate((char) unit)) {
      int lowUnit = parseCodeUnit(index + 6);
      boolean isPair = Character.isSurrogatePair((char) unit, (char) lowUnit);
      codePoint = isPair ? Character.toCodePoint((char) unit, (char) lowUnit) : -1;
    }
    if (codePoint >= 0) {
      meter.countWork(4 * TOKEN_WORK);
      text.append(new String(Character.toString(codePoint).getBytes(UTF_8), ISO_8859_1));
      index += 6 * Character.charCount(codePoint);
    }
    return codePoint >= 0;
  }

  /** Returns the value of the escape with four hexadecimal digits at {@code startIndex}, or -1. */
  private int parseCodeUnit(int startIndex) {
    boolean isValid =
        startIndex + 6 <= input.length()
            && input.startsWith("\\u", startIndex)
            && IntStream.range(startIndex + 2, startIndex + 6)
                .allMatch(digitIndex -> HexFormat.isHexDigit(input.charAt(digitIndex)));
    return isValid ? HexFormat.fromHexDigits(input, startIndex + 2, startIndex + 6) : -1;
  }
}
