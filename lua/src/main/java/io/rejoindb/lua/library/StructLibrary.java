package io.rejoindb.lua.library;

import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.TextBuffer;
import io.rejoindb.lua.value.Values;
import java.util.ArrayList;
import java.util.List;

/**
 * The table {@code struct}, with the sizes and the byte order of x86-64. An instance is a cursor in
 * the format of one call.
 */
final class StructLibrary {
  private static final int MAX_INTEGER_BYTES = 32;

  private final Call call;
  private final String format;
  private int formatIndex;
  private boolean isBigEndian;
  private int maxAlignment = 1;
  private char option;
  private int size;

  private StructLibrary(Call call) {
    this.call = call;
    format = call.requireString(1);
    call.getMeter().countWork(8L * format.length());
  }

  static LuaTable createTable() {
    return new LibraryBuilder()
        .addFunction("pack", call -> new StructLibrary(call).packValues())
        .addFunction("unpack", call -> new StructLibrary(call).unpackValues())
        .addFunction("size", call -> new StructLibrary(call).computeSize())
        .build();
  }

  private Object packValues() {
    TextBuffer result = new TextBuffer(call.getMeter());
    for (int position = 2; readOption(); ) {
      result.appendRepeated('\0', getPadding(result.getLength()));
      switch (option) {
        case 'x' -> result.append(0);
        case 's' -> result.append(call.requireString(position++)).append(0);
        case 'c' -> {
          String text = call.requireString(position++);
          call.checkArgument(text.length() >= size, position, "string too short");
          result.append(text, 0, size == 0 ? text.length() : size);
        }
        default ->
            result.appendInteger(encodeNumber(call.requireNumber(position++)), size, isBigEndian);
      }
    }
    return result.build();
  }

  private long encodeNumber(double number) {
    return switch (option) {
      case 'f' -> Float.floatToIntBits((float) number);
      case 'd' -> Double.doubleToLongBits(number);
      default -> Values.toUnsignedLong(number);
    };
  }

  private Object unpackValues() {
    String data = call.requireString(2);
    long offset = call.getInt(3, 1) - 1L;
    call.checkArgument(offset >= 0, 3, "offset must be 1 or greater");
    List<Object> values = new ArrayList<>();
    while (readOption()) {
      if (values.size() >= BaseLibrary.MAX_RESULT_COUNT) {
        throw new LuaError("stack overflow (too many results)");
      }
      offset += getPadding(offset);
      long length = option == 'c' && size == 0 ? removeLength(values) : size;
      call.checkArgument(
          length >= 0 && length <= data.length() - offset, 2, "data string too short");
      int startIndex = (int) offset;
      offset += length;
      if (option == 's') {
        int endIndex = data.indexOf('\0', startIndex);
        if (endIndex < 0) {
          call.getMeter().countScan(data.length());
          throw new LuaError("unfinished string in data");
        }
        values.add(StringLibrary.copyRange(data, startIndex, endIndex, call.getMeter()));
        offset = endIndex + 1L;
      } else if (option == 'c') {
        values.add(StringLibrary.copyRange(data, startIndex, (int) offset, call.getMeter()));
      } else if (option != 'x') {
        values.add(decodeNumber(TextBuffer.readInteger(data, startIndex, size, isBigEndian)));
      }
    }
    values.add((double) offset + 1);
    return values.toArray();
  }

  private long removeLength(List<Object> values) {
    Double length = values.isEmpty() ? null : Values.toNumber(values.removeLast(), call.getMeter());
    if (length == null) {
      throw new LuaError("format 'c0' needs a previous size");
    }
    return Values.toLong(length);
  }

  private double decodeNumber(long bits) {
    if (option == 'f' || option == 'd') {
      return option == 'f' ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
    }
    int unusedBitCount = Math.max(0, Long.SIZE - Byte.SIZE * size);
    return Character.isLowerCase(option)
        ? (double) (bits << unusedBitCount >> unusedBitCount)
        : Values.convertUnsigned(bits);
  }

  private Object computeSize() {
    long totalSize = 0;
    while (readOption()) {
      call.checkArgument(option != 's', 1, "option 's' has no fixed size");
      call.checkArgument(option != 'c' || size > 0, 1, "option 'c0' has no fixed size");
      totalSize += (long) getPadding(totalSize) + size;
    }
    return (double) totalSize;
  }

  private int getPadding(long offset) {
    int alignment = Math.min(size, maxAlignment);
    return alignment == 0 || option == 'c'
        ? 0
        : (int) ((alignment - (offset & (alignment - 1))) & (alignment - 1));
  }

  /** Advances to the next option that stands for data, and returns whether there is one. */
  private boolean readOption() {
    while (formatIndex < format.length()) {
      option = format.charAt(formatIndex++);
      switch (option) {
        case ' ' -> {}
        case '<', '>' -> isBigEndian = option == '>';
        case '!' -> {
          maxAlignment = readCount(Long.BYTES);
          if (Integer.bitCount(maxAlignment) != 1) {
            throw new LuaError("alignment " + maxAlignment + " is not a power of 2");
          }
        }
        default -> {
          size = readSize();
          return true;
        }
      }
    }
    return false;
  }

  private int readSize() {
    return switch (option) {
      case 's' -> 0;
      case 'b', 'B', 'x' -> 1;
      case 'h', 'H' -> 2;
      case 'f' -> 4;
      case 'l', 'L', 'T', 'd' -> 8;
      case 'c' -> readCount(1);
      case 'i', 'I' -> {
        int count = readCount(Integer.BYTES);
        if (count > MAX_INTEGER_BYTES) {
          throw new LuaError(
              "integral size " + count + " is larger than limit of " + MAX_INTEGER_BYTES);
        }
        yield count;
      }
      default -> throw call.createArgumentError(1, "invalid format option '" + option + "'");
    };
  }

  private int readCount(int defaultCount) {
    int startIndex = formatIndex;
    while (formatIndex < format.length() && Character.isDigit(format.charAt(formatIndex))) {
      formatIndex++;
    }
    try {
      return formatIndex == startIndex
          ? defaultCount
          : Integer.parseInt(format, startIndex, formatIndex, 10);
    } catch (NumberFormatException _) {
      throw new LuaError("integral size overflow");
    }
  }
}
