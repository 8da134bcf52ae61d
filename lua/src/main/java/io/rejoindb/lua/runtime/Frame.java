package io.rejoindb.lua.runtime;

import static java.util.Objects.requireNonNull;

import io.rejoindb.lua.compiler.Instruction;
import org.jspecify.annotations.Nullable;

/** One running call. */
final class Frame {
  static final int SIZE_BYTES = 64;
  static final Object[] NO_ARGUMENTS = {};

  final @Nullable Frame parent;

  /** Null for a {@link Builtin}, and for the bottom of a stack. */
  final @Nullable Closure closure;

  /** The stack index of the function, which its results replace. Its slots follow. */
  final int functionIndex;

  final int resultCount;
  final int depth;
  Object[] variableArguments = NO_ARGUMENTS;
  int nextInstructionIndex;

  /** What was allocated while this was the top frame. Java code may hold all of it. */
  long allocatedBytes;

  Frame(@Nullable Frame parent, @Nullable Closure closure, int functionIndex, int resultCount) {
    this.parent = parent;
    this.closure = closure;
    this.functionIndex = functionIndex;
    this.resultCount = resultCount;
    depth = parent == null ? 0 : parent.depth + 1;
  }

  /** Returns the instruction that is running, or null unless this is a call of Lua code. */
  @Nullable Instruction findInstruction() {
    return closure == null ? null : closure.prototype.code()[Math.max(nextInstructionIndex - 1, 0)];
  }

  /** Returns the prefix of an error message that blames this call. */
  String formatPosition() {
    return closure == null
        ? ""
        : closure.prototype.chunkName() + ":" + requireNonNull(findInstruction()).getLine() + ": ";
  }
}
