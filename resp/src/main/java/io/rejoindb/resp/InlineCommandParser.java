package io.rejoindb.resp;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Splits an inline command at whitespace, with Valkey's quoting and escape rules. */
final class InlineCommandParser {
  private final byte[] line;
  private int index;

  private InlineCommandParser(byte[] line) {
    this.line = line;
  }

  static byte[][] parseArguments(byte[] line) {
    InlineCommandParser parser = new InlineCommandParser(line);
    List<byte[]> arguments = new ArrayList<>();
    while (parser.index < line.length) {
      if (parser.isAtSeparator()) {
        parser.index++;
      } else {
        arguments.add(parser.readArgument());
      }
    }
    return arguments.toArray(new byte[0][]);
  }

  private boolean isAtSeparator() {
    return index == line.length || line[index] == ' ' || line[index] == '\t' || line[index] == '\r';
  }

  private byte[] readArgument() {
    ByteArrayOutputStream argument = new ByteArrayOutputStream();
    while (!isAtSeparator()) {
      byte value = line[index++];
      if (value == '"' || value == '\'') {
        readQuoted(value, argument);
      } else {
        argument.write(value);
      }
    }
    return argument.toByteArray();
  }

  private void readQuoted(byte quote, ByteArrayOutputStream argument) {
    while (index < line.length) {
      byte value = line[index++];
      if (value == quote) {
        if (isAtSeparator()) {
          return;
        }
        break;
      }
      boolean isEscape =
          value == '\\' && index < line.length && (quote == '"' || line[index] == '\'');
      argument.write(isEscape ? readEscape() : value);
    }
    throw new RespProtocolException("unbalanced quotes in request");
  }

  private int readEscape() {
    byte value = line[index++];
    if (value == 'x' && isHexDigitAt(index) && isHexDigitAt(index + 1)) {
      index += 2;
      return HexFormat.fromHexDigit(line[index - 2]) * 16 + HexFormat.fromHexDigit(line[index - 1]);
    }
    return switch (value) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'b' -> '\b';
      case 'a' -> 0x07;
      default -> value;
    };
  }

  private boolean isHexDigitAt(int position) {
    return position < line.length && HexFormat.isHexDigit(line[position]);
  }
}
