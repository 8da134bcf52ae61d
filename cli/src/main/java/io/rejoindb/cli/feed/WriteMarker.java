package io.rejoindb.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A file that identifies a pipe or socket while lines are written to it. Such an output cannot be
 * read back, so only this file tells the next run that it may end with a partial line. It is not
 * synced, because the output does not survive a reboot either.
 */
final class WriteMarker {
  private final Path file;
  private final byte[] outputId;
  private boolean isPresent;

  WriteMarker(Path cursorFile, Path outputPath) throws IOException {
    file = cursorFile.resolveSibling(cursorFile.getFileName() + ".writing");
    outputId = String.valueOf(Files.getAttribute(outputPath, "fileKey")).getBytes(UTF_8);
    isPresent = Files.exists(file) && Arrays.equals(Files.readAllBytes(file), outputId);
  }

  /** Returns whether the file exists and identifies this output. */
  boolean isPresent() {
    return isPresent;
  }

  void createFile() throws IOException {
    if (!isPresent) {
      Files.write(file, outputId);
      isPresent = true;
    }
  }

  void deleteFile() throws IOException {
    if (isPresent) {
      Files.deleteIfExists(file);
      isPresent = false;
    }
  }
}
