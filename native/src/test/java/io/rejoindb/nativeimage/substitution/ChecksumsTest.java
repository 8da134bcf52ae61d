package io.rejoindb.nativeimage.substitution;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both runtimes read each other's stored checksums, so the C functions must agree with the JDK. */
@SuppressWarnings("restricted")
class ChecksumsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithTheJdkAtEveryLengthAndAlignment(boolean isCrc32c, @TempDir Path directory)
      throws Throwable {
    assumeTrue(
        System.getProperty("os.arch").equals("amd64")
            && Files.exists(Path.of("/usr/include/zlib.h")),
        "the native toolchain is installed");
    Path source = Path.of(System.getProperty("rejoindb.root"), "native/src/main/c/checksums.c");
    Path library = directory.resolve("checksums.so");
    Process compiler =
        new ProcessBuilder("gcc", "-O2", "-shared", "-fPIC", "" + source, "-lz", "-o", "" + library)
            .start();
    assertThat(compiler.waitFor()).as("exit code of gcc").isZero();
    byte[] bytes = new byte[1100];
    new Random(1).nextBytes(bytes);
    // The JDK inverts a CRC-32C outside the function.
    int inversionMask = isCrc32c ? -1 : 0;

    try (Arena arena = Arena.ofConfined()) {
      MethodHandle update =
          Linker.nativeLinker()
              .downcallHandle(
                  SymbolLookup.libraryLookup(library, arena)
                      .findOrThrow(isCrc32c ? "update_crc32c" : "update_crc32"),
                  FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_LONG));
      MemorySegment segment = arena.allocateFrom(JAVA_BYTE, bytes);
      Checksum expected = isCrc32c ? new CRC32C() : new CRC32();
      int crc = inversionMask;
      for (int length = 0; length <= 1024; length++) {
        int offset = length % 17;
        expected.update(bytes, offset, length);
        crc = (int) update.invokeExact(crc, segment.asSlice(offset), (long) length);
        assertThat(crc ^ inversionMask)
            .as("length %d", length)
            .isEqualTo((int) expected.getValue());
      }
    }
  }
}
