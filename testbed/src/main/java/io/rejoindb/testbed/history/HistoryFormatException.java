package io.rejoindb.testbed.history;

import java.io.IOException;
import java.nio.file.Path;

/** A file is not a complete, undamaged history of a supported format version. */
public final class HistoryFormatException extends IOException {
  private static final long serialVersionUID = 1;

  public HistoryFormatException(Path file, String problem) {
    super(file + ": " + problem);
  }
}
