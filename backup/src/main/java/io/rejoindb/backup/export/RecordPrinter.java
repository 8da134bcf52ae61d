package io.rejoindb.backup.export;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonObject;
import io.rejoindb.resp.feed.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import org.jspecify.annotations.Nullable;

/** Writes records as the lines that {@link RecordParser} reads. */
final class RecordPrinter {
  private final Writer lines;

  /** Held back until it is known whether another part follows. */
  private @Nullable JsonObject lastLine;

  RecordPrinter(Writer lines) {
    this.lines = lines;
  }

  /** Adds a record or, if it has a base, further fields of the previous hash. */
  void addPart(Change.Write part) {
    if (part.baseKey() != null) {
      requireNonNull(lastLine).addProperty(ChangeJson.MORE_PROPERTY, true);
    }
    writeLastLine();
    lastLine = ChangeJson.encodeChange(part);
  }

  void writeLastLine() {
    try {
      if (lastLine != null) {
        lines.append(lastLine.toString()).append('\n');
        lastLine = null;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
