package io.rejoindb.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The three system calls that the JDK does not offer on a directory. Linux, 64 bits. */
final class Libc {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int LOCK_EX_NONBLOCKING = 2 | 4;
  private static final int EWOULDBLOCK = 11;
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));

  // Linking a signature costs tens of milliseconds at start-up. All three functions take at most
  // two arguments in integer registers, so they share one.
  private static final MethodHandle DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG),
              Linker.Option.captureCallState("errno"));

  private Libc() {}

  /** Opens {@code directory} read-only and returns its file descriptor. */
  static int openDirectory(Path directory) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long pathAddress = arena.allocateFrom(directory.toString()).address();
      int result = call("open", pathAddress, O_RDONLY_CLOEXEC);
      if (result < 0) {
        throw new IOException("open(" + directory + ") failed with errno " + -result);
      }
      return result;
    }
  }

  /** Takes an exclusive flock without waiting. Returns false if another holder has it. */
  static boolean tryLock(int descriptor) throws IOException {
    int result = call("flock", descriptor, LOCK_EX_NONBLOCKING);
    if (result < 0 && result != -EWOULDBLOCK) {
      throw new IOException("flock failed with errno " + -result);
    }
    return result == 0;
  }

  /** Closes a read-only descriptor, which releases its flock. */
  static void close(int descriptor) {
    call("close", descriptor, 0);
  }

  /** Returns the function's result, or the negated errno if the result is negative. */
  private static int call(String function, long first, long second) {
    MemorySegment address = Linker.nativeLinker().defaultLookup().findOrThrow(function);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
      int result = (int) DOWNCALL.invokeExact(address, callState, first, second);
      return result >= 0 ? result : -callState.get(JAVA_INT, ERRNO_OFFSET);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call " + function, failure);
    }
  }
}
