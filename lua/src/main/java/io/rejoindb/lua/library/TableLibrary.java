package io.rejoindb.lua.library;

import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.runtime.Builtin;
import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.TextBuffer;
import io.rejoindb.lua.value.Values;

/** The table {@code table}. */
final class TableLibrary {
  private static final int MOVE_WORK = 4;

  private TableLibrary() {}

  static LuaTable createTable() {
    return new LibraryBuilder()
        .addFunction("getn", call -> (double) call.requireTable(1).getLength())
        .addFunction("maxn", TableLibrary::findMaxIndex)
        .addFunction("insert", TableLibrary::insertItem)
        .addFunction("remove", TableLibrary::removeItem)
        .addFunction("concat", TableLibrary::concatenateItems)
        .addFunction("sort", TableLibrary::sortItems)
        .addFunction("foreach", TableLibrary::visitPairs)
        .addFunction("foreachi", TableLibrary::visitItems)
        .build();
  }

  private static Object findMaxIndex(Call call) {
    LuaTable table = call.requireTable(1);
    double maxIndex = 0;
    for (Object key = table.getNextKey(NIL); key != NIL; key = table.getNextKey(key)) {
      maxIndex = key instanceof Double index ? Math.max(maxIndex, index) : maxIndex;
    }
    return maxIndex;
  }

  private static Object insertItem(Call call) {
    LuaTable table = call.requireTable(1);
    if (call.getCount() != 2 && call.getCount() != 3) {
      throw new LuaError("wrong number of arguments to 'insert'");
    }
    int endIndex = table.getLength() + 1;
    int targetIndex = call.getCount() == 2 ? endIndex : call.requireInt(2);
    for (int index = endIndex; index > targetIndex; index--) {
      call.getMeter().countWork(MOVE_WORK);
      table.setItem(index, table.getItem(index - 1));
    }
    table.setItem(targetIndex, call.get(call.getCount()));
    return Builtin.NO_VALUES;
  }

  private static Object removeItem(Call call) {
    LuaTable table = call.requireTable(1);
    int length = table.getLength();
    int removedIndex = call.getInt(2, length);
    if (removedIndex < 1 || removedIndex > length) {
      return Builtin.NO_VALUES;
    }
    Object removed = table.getItem(removedIndex);
    call.getMeter().countWork((long) MOVE_WORK * (length - removedIndex));
    for (int index = removedIndex; index < length; index++) {
      table.setItem(index, table.getItem(index + 1));
    }
    table.setItem(length, NIL);
    return removed;
  }

  private static Object concatenateItems(Call call) {
    String separator = call.getString(2, "");
    LuaTable table = call.requireTable(1);
    int firstIndex = call.getInt(3, 1);
    int lastIndex = call.getInt(4, table.getLength());
    TextBuffer result = new TextBuffer(call.getMeter());
    for (long index = firstIndex; index <= lastIndex; index++) {
      Object item = table.getItem((int) index);
      String text = Values.toText(item, call.getMeter());
      if (text == null) {
        throw new LuaError(
            "invalid value (%s) at index %d in table for 'concat'"
                .formatted(Values.getTypeName(item), index));
      }
      result.append(text).append(index < lastIndex ? separator : "");
    }
    return result.build();
  }

  /** A merge sort, because the JDK's sort may throw if the script's order is inconsistent. */
  private static Object sortItems(Call call) {
    LuaTable table = call.requireTable(1);
    if (call.get(2) != NIL) {
      call.requireFunction(2);
    }
    // The comparison may empty the table, so both lists must count as reachable.
    LuaTable source = call.retainValue(new LuaTable(call.getMeter()));
    LuaTable target = call.retainValue(new LuaTable(call.getMeter()));
    int length = table.getLength();
    for (int index = 1; index <= length; index++) {
      source.initializeItem(index, table.getItem(index));
    }
    for (int runLength = 1; runLength < length; runLength *= 2) {
      for (int startIndex = 1; startIndex <= length; startIndex += 2 * runLength) {
        int middleIndex = Math.min(startIndex + runLength, length + 1);
        int endIndex = Math.min(middleIndex + runLength, length + 1);
        for (int index = startIndex, left = startIndex, right = middleIndex;
            index < endIndex;
            index++) {
          boolean takesRight =
              left == middleIndex
                  || (right < endIndex
                      && isLess(call, source.getItem(right), source.getItem(left)));
          target.initializeItem(index, source.getItem(takesRight ? right++ : left++));
        }
      }
      LuaTable merged = target;
      target = source;
      source = merged;
    }
    for (int index = 1; index <= length; index++) {
      table.setItem(index, source.getItem(index));
    }
    return Builtin.NO_VALUES;
  }

  private static boolean isLess(Call call, Object first, Object second) {
    call.getMeter().countWork(4 * MOVE_WORK);
    return call.get(2) == NIL
        ? call.getInterpreter().getOperators().isOrdered(first, second, false)
        : Values.isTrue(call.getInterpreter().callForValue(call.get(2), first, second));
  }

  private static Object visitPairs(Call call) {
    LuaTable table = call.requireTable(1);
    Object function = call.requireFunction(2);
    for (Object key = table.getNextKey(NIL); key != NIL; key = table.getNextKey(key)) {
      Object result = call.getInterpreter().callForValue(function, key, table.get(key));
      if (result != NIL) {
        return result;
      }
    }
    return Builtin.NO_VALUES;
  }

  private static Object visitItems(Call call) {
    LuaTable table = call.requireTable(1);
    Object function = call.requireFunction(2);
    for (int index = 1, length = table.getLength(); index <= length; index++) {
      Object result =
          call.getInterpreter().callForValue(function, (double) index, table.getItem(index));
      if (result != NIL) {
        return result;
      }
    }
    return Builtin.NO_VALUES;
  }
}
