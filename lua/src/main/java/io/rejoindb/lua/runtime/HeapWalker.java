package io.rejoindb.lua.runtime;

import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.compiler.Prototype;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the memory of the values that a script can reach. It uses no recursion. */
final class HeapWalker {
  /** A shorter string counts once for each reference, which saves looking it up. */
  private static final int MIN_SHARED_LENGTH = 64;

  private static final int VISIT_WORK = 2;
  private static final int LOOKUP_WORK = 48;

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Object> pending = new ArrayDeque<>();
  private final Meter meter;
  private long totalBytes;

  private HeapWalker(Meter meter) {
    this.meter = meter;
  }

  static long measureBytes(List<Object> roots, Meter meter) {
    HeapWalker walker = new HeapWalker(meter);
    roots.forEach(walker::visitValue);
    for (Object value; (value = walker.pending.poll()) != null; ) {
      long ownBytes = walker.visitReferences(value);
      walker.totalBytes += ownBytes;
    }
    return walker.totalBytes;
  }

  private void visitValue(@Nullable Object value) {
    meter.countWork(VISIT_WORK);
    if (value instanceof String text && text.length() < MIN_SHARED_LENGTH) {
      totalBytes += Meter.OBJECT_BYTES + text.length();
    } else if (value != null
        && value != NIL
        && !(value instanceof Double || value instanceof Boolean)) {
      meter.countWork(LOOKUP_WORK);
      if (visited.add(value)) {
        pending.add(value);
      }
    }
  }

  /** Returns the size of {@code value} itself. */
  private long visitReferences(Object value) {
    return switch (value) {
      case String text -> Meter.OBJECT_BYTES + (long) text.length();
      case LuaTable table -> table.isReadOnly() ? 0 : table.visitReferences(this::visitValue);
      case Prototype prototype -> prototype.sizeBytes();
      case Cell cell -> visitAll(cell.value);
      case Closure closure -> visitAll(closure.prototype) + visitAll((Object[]) closure.cells);
      case Builtin builtin -> visitAll(builtin.retainedValues.toArray());
      case Coroutine coroutine -> visitAll(coroutine.stack) + visitFrames(coroutine.frame);
      default -> 0;
    };
  }

  private long visitAll(Object... values) {
    for (Object value : values) {
      visitValue(value);
    }
    return Meter.OBJECT_BYTES / 2 + (long) Coroutine.SLOT_BYTES * values.length;
  }

  private long visitFrames(Frame top) {
    long byteCount = 0;
    for (Frame frame = top; frame != null; frame = frame.parent) {
      meter.countWork(LOOKUP_WORK);
      byteCount += Frame.SIZE_BYTES + visitAll(frame.variableArguments);
      byteCount += frame.closure == null ? frame.allocatedBytes : 0;
    }
    return byteCount;
  }
}
