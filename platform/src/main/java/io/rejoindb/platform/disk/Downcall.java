package io.rejoindb.platform.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Calls C functions by address. Linking a signature costs tens of milliseconds at start-up, so
 * functions share one. In the native executable, {@code DowncallSubstitution} replaces this class.
 */
@SuppressWarnings("restricted") // Every launcher enables native access.
final class Downcall {
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));

  private static final ThreadLocal<MemorySegment> CALL_STATE =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

  private static final MethodHandle HANDLE = linkSignature(Linker.Option.captureCallState("errno"));

  /** For {@code open}, whose arguments after the second are variadic. */
  private static final MethodHandle VARIADIC_HANDLE =
      linkSignature(Linker.Option.captureCallState("errno"), Linker.Option.firstVariadicArg(2));

  private Downcall() {}

  private static MethodHandle linkSignature(Linker.Option... options) {
    return Linker.nativeLinker()
        .downcallHandle(
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            options);
  }

  /** Searches as the dynamic linker does. The JDK's default lookup ignores LD_PRELOAD. */
  static long findFunction(String name) {
    long dlsym = Linker.nativeLinker().defaultLookup().findOrThrow("dlsym").address();
    try (Arena arena = Arena.ofConfined()) {
      return invoke(/* isVariadic= */ false, dlsym, 0, arena.allocateFrom(name).address(), 0, 0, 0);
    }
  }

  static long invoke(
      boolean isVariadic,
      long function,
      long first,
      long second,
      long third,
      long fourth,
      long fifth) {
    try {
      MemorySegment target = MemorySegment.ofAddress(function);
      MemorySegment state = CALL_STATE.get();
      return isVariadic
          ? (long) VARIADIC_HANDLE.invokeExact(target, state, first, second, third, fourth, fifth)
          : (long) HANDLE.invokeExact(target, state, first, second, third, fourth, fifth);
    } catch (Throwable failure) {
      throw new IllegalStateException("a call of the C library failed", failure);
    }
  }

  /** Returns the errno that this thread's latest {@link #invoke} left. */
  static int getErrno() {
    return CALL_STATE.get().get(JAVA_INT, ERRNO_OFFSET);
  }
}
