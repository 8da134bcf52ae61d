package io.rejoindb.lua.runtime;

import io.rejoindb.lua.compiler.Prototype;
import io.rejoindb.lua.value.Values;

/** A function that is written in Lua. */
public final class Closure implements Values.Reference {
  final Prototype prototype;
  final Cell[] cells;

  /** {@code prototype} is a whole chunk, which captures nothing. */
  public Closure(Prototype prototype) {
    this(prototype, new Cell[0]);
  }

  Closure(Prototype prototype, Cell[] cells) {
    this.prototype = prototype;
    this.cells = cells;
  }

  @Override
  public String getTypeName() {
    return "function";
  }
}
