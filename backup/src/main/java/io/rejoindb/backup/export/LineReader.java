package io.rejoindb.backup.export;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Splits a stream at line feeds. Unlike {@code BufferedReader}, it bounds a line's memory. */
final class LineReader implements AutoCloseable {
  /**
   * Holds the largest name and value with six characters for each byte, and a page of other fields.
   */
  static final int MAX_LINE_BYTES = 104 << 20;

  private final InputStream input;
  private final byte[] buffer = new byte[64 << 10];
  private int position;
  private int limit;

  LineReader(InputStream input) {
    this.input = input;
  }

  boolean hasLine() throws IOException {
    if (position == limit) {
      position = 0;
      limit = Math.max(0, input.read(buffer));
    }
    return position < limit;
  }

  /** Returns the next line without its line feed, or null if it exceeds {@link #MAX_LINE_BYTES}. */
  byte @Nullable [] readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (boolean isComplete = false; !isComplete && hasLine(); ) {
      int end = position;
      while (end < limit && buffer[end] != '\n') {
        end++;
      }
      if (line.size() + end - position > MAX_LINE_BYTES) {
        return null;
      }
      line.write(buffer, position, end - position);
      isComplete = end < limit;
      position = isComplete ? end + 1 : end;
    }
    return line.toByteArray();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
