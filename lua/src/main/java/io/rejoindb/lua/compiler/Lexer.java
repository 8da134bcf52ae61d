package io.rejoindb.lua.compiler;

import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.NumberText;
import io.rejoindb.lua.value.TextBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Splits source into tokens, and looks one token ahead. */
final class Lexer {
  static final String NAME = "<name>";
  static final String NUMBER = "<number>";
  static final String STRING = "<string>";
  static final String END = "<eof>";

  private static final int MAX_QUOTED_LENGTH = 80;
  private static final int TOKEN_WORK = 64;
  private static final Set<String> KEYWORDS =
      Set.of(
          "and",
          "break",
          "do",
          "else",
          "elseif",
          "end",
          "false",
          "for",
          "function",
          "if",
          "in",
          "local",
          "nil",
          "not",
          "or",
          "repeat",
          "return",
          "then",
          "true",
          "until",
          "while");
  private static final List<String> LONG_SYMBOLS = List.of("...", "..", "==", "~=", "<=", ">=");

  private final String source;
  private final String chunkName;
  private final Meter meter;
  private int index;
  private int line = 1;
  private int tokenIndex;
  private Token token;
  private @Nullable Token nextToken;
  private int previousLine = 1;

  /** {@code kind} is the text of a keyword or symbol, or else one of the constants above. */
  record Token(String kind, Object value, int startIndex, int endIndex, int line) {}

  Lexer(String source, String chunkName, Meter meter) {
    this.source = source;
    this.chunkName = chunkName;
    this.meter = meter;
    meter.countWork(2L * source.length());
    token = readToken();
  }

  Token getToken() {
    return token;
  }

  /** Returns the line of the last token that was consumed. */
  int getPreviousLine() {
    return previousLine;
  }

  boolean isAt(String kind) {
    return token.kind.equals(kind);
  }

  boolean isNext(String kind) {
    nextToken = nextToken != null ? nextToken : readToken();
    return nextToken.kind.equals(kind);
  }

  /** Consumes the current token, and returns its value. */
  Object advance() {
    Token consumed = token;
    previousLine = consumed.line;
    token = nextToken != null ? nextToken : readToken();
    nextToken = null;
    return consumed.value;
  }

  boolean tryConsume(String kind) {
    boolean isPresent = isAt(kind);
    if (isPresent) {
      advance();
    }
    return isPresent;
  }

  Object consume(String kind) {
    if (!isAt(kind)) {
      throw createSyntaxError("'" + kind + "' expected");
    }
    return advance();
  }

  String consumeName() {
    return (String) consume(NAME);
  }

  /** Consumes the token that closes {@code openingKind}, which is in {@code openingLine}. */
  void consumeClosing(String kind, String openingKind, int openingLine) {
    if (!isAt(kind) && openingLine != token.line) {
      throw createSyntaxError(
          "'" + kind + "' expected (to close '" + openingKind + "' at line " + openingLine + ")");
    }
    consume(kind);
  }

  LuaError createSyntaxError(String message) {
    return createError(message + quoteSource(token.startIndex, token.endIndex));
  }

  LuaError createError(String message) {
    return LuaError.ofValue(chunkName + ":" + line + ": " + message);
  }

  private LuaError createTokenError(String message) {
    return createError(message + quoteSource(peek(0) < 0 ? index : tokenIndex, index));
  }

  private String quoteSource(int startIndex, int endIndex) {
    String text = source.substring(startIndex, Math.min(endIndex, startIndex + MAX_QUOTED_LENGTH));
    return " near '" + (text.isEmpty() ? END : text) + "'";
  }

  private int peek(int offset) {
    return index + offset < source.length() ? source.charAt(index + offset) : -1;
  }

  private Token createToken(String kind, Object value) {
    return new Token(kind, value, tokenIndex, index, line);
  }

  private Token readToken() {
    meter.countWork(TOKEN_WORK);
    skipSpacesAndComments();
    tokenIndex = index;
    int first = peek(0);
    if (first < 0) {
      return createToken(END, NIL);
    }
    if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      return createToken(NUMBER, readNumber());
    }
    if (isNameCharacter(first)) {
      skipNameCharacters();
      String word = copyText(tokenIndex, index);
      return createToken(KEYWORDS.contains(word) ? word : NAME, word);
    }
    if (first == '"' || first == '\'') {
      return createToken(STRING, readQuotedString());
    }
    if (findBracketLevel('[') >= 0) {
      return createToken(STRING, readLongString("string"));
    }
    if (first == '[' && peek(1) == '=') {
      index += 2;
      throw createTokenError("invalid long string delimiter");
    }
    for (String symbol : LONG_SYMBOLS) {
      if (source.startsWith(symbol, index)) {
        index += symbol.length();
        return createToken(symbol, NIL);
      }
    }
    index++;
    return createToken(Character.toString(first), NIL);
  }

  private String copyText(int startIndex, int endIndex) {
    meter.countString(endIndex - startIndex);
    return source.substring(startIndex, endIndex);
  }

  private void skipSpacesAndComments() {
    while (true) {
      if (peek(0) == '-' && peek(1) == '-') {
        index += 2;
        if (findBracketLevel('[') >= 0) {
          var _ = readLongString("comment");
        } else {
          while (peek(0) >= 0 && !isLineBreak(peek(0))) {
            index++;
          }
        }
      } else if (NumberText.isSpace(peek(0))) {
        readCharacter();
      } else {
        return;
      }
    }
  }

  /** Consumes a character, or a line break in any convention, which it returns as LF. */
  private int readCharacter() {
    int character = source.charAt(index++);
    if (!isLineBreak(character)) {
      return character;
    }
    index += isLineBreak(peek(0)) && peek(0) != character ? 1 : 0;
    line++;
    return '\n';
  }

  private void skipNameCharacters() {
    while (isNameCharacter(peek(0))) {
      index++;
    }
  }

  private Double readNumber() {
    while (isDigit(peek(0)) || peek(0) == '.') {
      index++;
    }
    if ((peek(0) == 'e' || peek(0) == 'E') && (peek(1) == '+' || peek(1) == '-')) {
      index += 2;
    }
    skipNameCharacters();
    Double number = NumberText.parseNumber(copyText(tokenIndex, index), meter);
    if (number == null) {
      throw createError("malformed number" + quoteSource(tokenIndex, index));
    }
    return number;
  }

  private String readQuotedString() {
    int quote = source.charAt(index++);
    TextBuffer text = new TextBuffer(meter);
    while (peek(0) != quote) {
      if (peek(0) < 0 || isLineBreak(peek(0))) {
        throw createTokenError("unfinished string");
      }
      int character = readCharacter();
      text.append(character == '\\' && peek(0) >= 0 ? readEscape() : character);
    }
    index++;
    return text.build();
  }

  private int readEscape() {
    if (!isDigit(peek(0))) {
      int character = readCharacter();
      int escapeIndex = "abfnrtv".indexOf(character);
      return escapeIndex < 0 ? character : "\007\b\f\n\r\t\013".charAt(escapeIndex);
    }
    int value = 0;
    for (int count = 0; count < 3 && isDigit(peek(0)); count++) {
      value = 10 * value + readCharacter() - '0';
    }
    if (value > 0xff) {
      throw createTokenError("escape sequence too large");
    }
    return value;
  }

  /** Returns the number of equals signs in the long bracket that starts here, or -1. */
  private int findBracketLevel(char bracket) {
    if (peek(0) != bracket) {
      return -1;
    }
    int level = 0;
    while (peek(level + 1) == '=') {
      level++;
    }
    return peek(level + 1) == bracket ? level : -1;
  }

  private String readLongString(String kind) {
    int level = findBracketLevel('[');
    index += level + 2;
    if (isLineBreak(peek(0))) {
      readCharacter();
    }
    TextBuffer text = new TextBuffer(meter);
    while (findBracketLevel(']') != level) {
      if (peek(0) < 0) {
        throw createTokenError("unfinished long " + kind);
      }
      text.append(readCharacter());
    }
    index += level + 2;
    return text.build();
  }

  private static boolean isLineBreak(int character) {
    return character == '\n' || character == '\r';
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isNameCharacter(int character) {
    return character == '_' || (character < 0x80 && Character.isLetterOrDigit(character));
  }
}
