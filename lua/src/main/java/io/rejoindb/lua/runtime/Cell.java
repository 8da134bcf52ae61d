package io.rejoindb.lua.runtime;

/** A local variable that a closure has captured. It replaces the value in the variable's slot. */
final class Cell {
  Object value;

  Cell(Object value) {
    this.value = value;
  }
}
