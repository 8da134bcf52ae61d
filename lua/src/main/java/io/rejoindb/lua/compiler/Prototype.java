package io.rejoindb.lua.compiler;

import java.util.List;

/**
 * A compiled function. It is immutable, so threads may share it.
 *
 * @param sizeBytes roughly its heap, with that of the functions in it
 */
public record Prototype(
    String chunkName,
    Instruction[] code,
    int parameterCount,
    boolean isVariadic,
    List<Capture> captures,
    long sizeBytes) {
  /** A variable of the enclosing function: its slot, or else its index among the captured ones. */
  public record Capture(String name, boolean isLocal, int index) {}
}
