package io.rejoindb.lua.library;

import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.value.LuaTable;

/**
 * What decides whether a table is serialized as an array.
 *
 * @param maxIndex the highest key, or -1 if some key is no positive integer
 */
record TableShape(int keyCount, double maxIndex) {
  static TableShape of(LuaTable table) {
    int keyCount = 0;
    double maxIndex = 0;
    for (Object key = table.getNextKey(NIL); key != NIL; key = table.getNextKey(key)) {
      keyCount++;
      maxIndex =
          maxIndex >= 0 && key instanceof Double index && index >= 1 && index == Math.floor(index)
              ? Math.max(maxIndex, index)
              : -1;
    }
    return new TableShape(keyCount, maxIndex);
  }
}
