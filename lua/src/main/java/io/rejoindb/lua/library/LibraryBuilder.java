package io.rejoindb.lua.library;

import io.rejoindb.lua.runtime.Builtin;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;

/** Collects functions and constants into a read-only table that all runs share. */
public final class LibraryBuilder {
  private final LuaTable table = new LuaTable(Meter.UNLIMITED);

  public LibraryBuilder addFunction(String name, Builtin.Body body) {
    return addConstant(name, new Builtin(body));
  }

  public LibraryBuilder addConstant(String name, Object value) {
    table.put(name, value);
    return this;
  }

  /** Adds the table itself as {@code name}. */
  LibraryBuilder addSelf(String name) {
    return addConstant(name, table);
  }

  LibraryBuilder setMetatable(LuaTable metatable) {
    table.setMetatable(metatable);
    return this;
  }

  public LuaTable build() {
    return table.freeze();
  }
}
