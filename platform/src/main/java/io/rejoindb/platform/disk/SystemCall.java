package io.rejoindb.platform.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;

/**
 * Functions of the C library, on Linux with 64 bits. The JDK lacks some of them, and reports the
 * errno of the others only as a message in the locale's language.
 */
@SuppressWarnings("restricted") // Every launcher enables native access.
enum SystemCall {
  OPEN,
  CLOSE,
  PREAD64,
  PWRITE64,
  LSEEK,
  FTRUNCATE,
  FDATASYNC,
  SYNC_FILE_RANGE,
  FSTATFS,
  POSIX_FADVISE,
  FLOCK,
  MKDIR,
  RENAME,
  UMASK,
  SETPRIORITY,
  GETSOCKOPT,
  ALIGNED_ALLOC,
  FREE,
  MADVISE,
  STRERROR;

  static final int EWOULDBLOCK = 11;
  static final int EINVAL = 22;
  private static final int ENOENT = 2;
  private static final int EINTR = 4;
  private static final int EACCES = 13;
  private static final int EEXIST = 17;
  private static final int ENOSPC = 28;
  static final int EDQUOT = 122;

  static final int O_RDONLY = 0;
  static final int O_RDWR = 2;
  static final int O_CREAT = 0x40;
  static final int O_DIRECT = System.getProperty("os.arch").equals("aarch64") ? 0x10000 : 0x4000;
  private static final int O_CLOEXEC = 0x80000;

  private static final int FILE_MODE = 0600;
  private static final Charset NATIVE_CHARSET =
      Charset.forName(System.getProperty("sun.jnu.encoding"));

  private final long address = Downcall.findFunction(name().toLowerCase(Locale.ROOT));

  /** Returns the descriptor, or the negated errno. A new file is accessible only to its owner. */
  static int openPath(Path path, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      return (int) OPEN.call(allocatePath(arena, path), flags | O_CLOEXEC, FILE_MODE, 0);
    }
  }

  /** Returns the address of {@code path} as a C string in {@code arena}. */
  static long allocatePath(Arena arena, Path path) {
    return arena.allocateFrom(JAVA_BYTE, (path + "\0").getBytes(NATIVE_CHARSET)).address();
  }

  /** Returns {@code result}, or throws the exception for its errno, which names {@code file}. */
  static long checkResult(long result, String file) throws IOException {
    if (result >= 0) {
      return result;
    }
    throw switch ((int) -result) {
      case ENOENT -> new NoSuchFileException(file);
      case EACCES -> new AccessDeniedException(file);
      case EEXIST -> new FileAlreadyExistsException(file);
      case ENOSPC, EDQUOT -> new DiskFullException(file);
      default -> new FileSystemException(file, null, describeErrno(-result));
    };
  }

  private static String describeErrno(long errno) {
    return getErrnoText(errno) + " (errno " + errno + ")";
  }

  /** Returns the message of {@code errno} in the locale's language. */
  static String getErrnoText(long errno) {
    return MemorySegment.ofAddress(STRERROR.call(errno, 0))
        .reinterpret(Integer.MAX_VALUE)
        .getString(0);
  }

  long call(long first, long second) {
    return call(first, second, 0, 0);
  }

  long call(long first, long second, long third, long fourth) {
    return call(first, second, third, fourth, 0);
  }

  /** Returns the function's result, or the negated errno. Surplus arguments are ignored. */
  long call(long first, long second, long third, long fourth, long fifth) {
    while (true) {
      long register = Downcall.invoke(this == OPEN, address, first, second, third, fourth, fifth);
      long result =
          this == LSEEK || this == STRERROR || this == ALIGNED_ALLOC ? register : (int) register;
      // free returns nothing, and so leaves any value in the register.
      if (result != -1 || this == FREE) {
        return result;
      }
      int errno = Downcall.getErrno();
      // An interrupted close has released its descriptor.
      if (errno != EINTR || this == CLOSE) {
        return -errno;
      }
    }
  }
}
