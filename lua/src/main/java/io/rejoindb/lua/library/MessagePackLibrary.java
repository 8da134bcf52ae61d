package io.rejoindb.lua.library;

import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.TextBuffer;
import io.rejoindb.lua.value.Values;
import java.util.ArrayList;
import java.util.List;

/** The table {@code cmsgpack}. An instance is a cursor in the input of one call. */
final class MessagePackLibrary {
  /** A table at this depth is packed as nil, which also ends a cycle. */
  private static final int MAX_PACKED_DEPTH = 16;

  private static final int VALUE_WORK = 8;

  private final String input;
  private final Meter meter;
  private int index;

  private MessagePackLibrary(String input, int index, Meter meter) {
    this.input = input;
    this.index = index;
    this.meter = meter;
  }

  static LuaTable createTable() {
    return new LibraryBuilder()
        .addFunction("pack", MessagePackLibrary::packArguments)
        .addFunction("unpack", call -> unpackValues(call, 0, 0))
        .addFunction("unpack_one", call -> unpackValues(call, 1, call.getInt(2, 0)))
        .addFunction(
            "unpack_limit", call -> unpackValues(call, call.requireInt(2), call.getInt(3, 0)))
        .build();
  }

  private static Object packArguments(Call call) {
    call.checkArgument(call.getCount() > 0, 0, "MessagePack pack needs input.");
    TextBuffer output = new TextBuffer(call.getMeter());
    for (int position = 1; position <= call.getCount(); position++) {
      packValue(output, call.get(position), 0);
    }
    return output.build();
  }

  private static void packValue(TextBuffer output, Object value, int depth) {
    switch (value) {
      case Boolean flag -> output.append(flag ? 0xc3 : 0xc2);
      case Double number -> packNumber(output, number);
      case String text -> {
        if (text.length() >= 32 && text.length() <= 0xff) {
          output.append(0xd9).append(text.length());
        } else {
          packHeader(output, text.length(), 32, 0xa0, 0xda);
        }
        output.append(text);
      }
      case LuaTable table when depth < MAX_PACKED_DEPTH -> packTable(output, table, depth + 1);
      default -> output.append(0xc0);
    }
  }

  /**
   * A count below {@code fixedLimit} is part of the type. The 32-bit type follows the 16-bit one.
   */
  private static void packHeader(
      TextBuffer output, int count, int fixedLimit, int fixedType, int shortType) {
    if (count < fixedLimit) {
      output.append(fixedType | count);
    } else {
      boolean isShort = count <= 0xffff;
      output.append(shortType + (isShort ? 0 : 1)).appendInteger(count, isShort ? 2 : 4, true);
    }
  }

  private static void packNumber(TextBuffer output, double number) {
    long integer = Values.toLong(number);
    if ((double) integer != number) {
      if ((float) number == number) {
        output.append(0xca).appendInteger(Float.floatToIntBits((float) number), 4, true);
      } else {
        output.append(0xcb).appendInteger(Double.doubleToLongBits(number), 8, true);
      }
    } else if (integer >= -32 && integer < 128) {
      output.append((int) integer);
    } else {
      int bitCount =
          integer < 0
              ? Long.SIZE + 1 - Long.numberOfLeadingZeros(~integer)
              : Long.SIZE - Long.numberOfLeadingZeros(integer);
      int sizeClass = bitCount <= 8 ? 0 : bitCount <= 16 ? 1 : bitCount <= 32 ? 2 : 3;
      output
          .append((integer < 0 ? 0xd0 : 0xcc) + sizeClass)
          .appendInteger(integer, 1 << sizeClass, true);
    }
  }

  private static void packTable(TextBuffer output, LuaTable table, int depth) {
    TableShape shape = TableShape.of(table);
    if (shape.maxIndex() == shape.keyCount()) {
      packHeader(output, shape.keyCount(), 16, 0x90, 0xdc);
      for (int index = 1; index <= shape.keyCount(); index++) {
        packValue(output, table.getItem(index), depth);
      }
    } else {
      packHeader(output, shape.keyCount(), 16, 0x80, 0xde);
      table.forEachPair((key, value) -> {
        packValue(output, key, depth);
        packValue(output, value, depth);
      });
    }
  }

  /** Unless {@code maxCount} and {@code offset} are 0, the first result is the next offset. */
  private static Object unpackValues(Call call, int maxCount, int offset) {
    String input = call.requireString(1);
    if (offset < 0 || maxCount < 0) {
      throw new LuaError(
          "Invalid request to unpack with offset of %d and limit of %d."
              .formatted(offset, maxCount));
    }
    if (offset > input.length()) {
      throw new LuaError(
          "Start offset %d greater than input length %d.".formatted(offset, input.length()));
    }
    boolean unpacksAll = maxCount == 0 && offset == 0;
    MessagePackLibrary reader = new MessagePackLibrary(input, offset, call.getMeter());
    List<Object> values = new ArrayList<>();
    while (reader.index < input.length() && (unpacksAll || values.size() < maxCount)) {
      if (values.size() >= BaseLibrary.MAX_RESULT_COUNT) {
        throw new LuaError(
            "stack overflow (too many return values at once; use unpack_one or unpack_limit instead.)");
      }
      values.add(reader.readValue(0));
    }
    if (!unpacksAll) {
      values.addFirst(reader.index == input.length() ? -1.0 : (double) reader.index);
    }
    return values.toArray();
  }

  private Object readValue(int depth) {
    meter.checkNesting(depth);
    meter.countWork(VALUE_WORK);
    int type = (int) readInteger(1);
    return switch (type) {
      case 0xc0 -> NIL;
      case 0xc2, 0xc3 -> type == 0xc3;
      case 0xca -> (double) Float.intBitsToFloat((int) readInteger(4));
      case 0xcb -> Double.longBitsToDouble(readInteger(8));
      case 0xcc, 0xcd, 0xce, 0xcf -> Values.convertUnsigned(readInteger(1 << (type - 0xcc)));
      case 0xd0, 0xd1, 0xd2, 0xd3 -> {
        int unusedBitCount = Long.SIZE - (Byte.SIZE << (type - 0xd0));
        yield (double) (readInteger(1 << (type - 0xd0)) << unusedBitCount >> unusedBitCount);
      }
      case 0xd9, 0xda, 0xdb -> readString(readInteger(1 << (type - 0xd9)));
      case 0xdc, 0xdd -> readTable(readInteger(2 << (type - 0xdc)), false, depth + 1);
      case 0xde, 0xdf -> readTable(readInteger(2 << (type - 0xde)), true, depth + 1);
      default -> {
        if (type < 0x80 || type >= 0xe0) {
          yield (double) (byte) type;
        }
        if (type >= 0xc0) {
          throw new LuaError("Bad data format in input.");
        }
        yield type >= 0xa0
            ? readString(type & 0x1f)
            : readTable(type & 0xf, type < 0x90, depth + 1);
      }
    };
  }

  private LuaTable readTable(long count, boolean isMap, int depth) {
    LuaTable table = new LuaTable(meter);
    for (int number = 1; number <= count; number++) {
      if (isMap) {
        table.put(readValue(depth), readValue(depth));
      } else {
        table.initializeItem(number, readValue(depth));
      }
    }
    return table;
  }

  private long readInteger(int byteCount) {
    return TextBuffer.readInteger(input, skipBytes(byteCount), byteCount, true);
  }

  private String readString(long length) {
    int startIndex = skipBytes(length);
    return StringLibrary.copyRange(input, startIndex, index, meter);
  }

  /** Returns the index of the first skipped byte. */
  private int skipBytes(long count) {
    if (count > input.length() - index) {
      throw new LuaError("Missing bytes in input.");
    }
    index += (int) count;
    return index - (int) count;
  }
}
