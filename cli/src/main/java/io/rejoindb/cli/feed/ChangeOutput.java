package io.rejoindb.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.backup.export.ChangeJson;
import io.rejoindb.client.FeedTransaction;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes changes as JSON lines. Only a regular file can be synced. Nothing shows whether the reader
 * of a pipe, socket or terminal has handled a line, so that reader saves the printed cursor itself.
 */
final class ChangeOutput {
  private final FileDescriptor descriptor;
  private final OutputStream output;
  private final boolean printsCursors;
  private final @Nullable Path savedCursorFile;
  private long changeCount;
  private String lastCursor = "";
  private String savedCursor = "";

  /**
   * Opens the output.
   *
   * @param path names the file that {@code descriptor} has open
   * @throws ConfigException if {@code cursorFile} would advance past lines that cannot be synced
   */
  ChangeOutput(
      FileDescriptor descriptor, Path path, boolean printsCursors, @Nullable Path cursorFile)
      throws IOException {
    this.descriptor = descriptor;
    this.printsCursors = printsCursors;
    savedCursorFile = printsCursors ? null : cursorFile;
    boolean isRegularFile = Files.isRegularFile(path);
    if (savedCursorFile != null && !isRegularFile) {
      throw new ConfigException(
          "--cursor-file advances only if standard output is a regular file, because the reader of a"
              + " pipe can lose lines that it has read; append the output to a file with >>, or add"
              + " --print-cursor and let the consumer save the cursor");
    }
    // Unlike System.out, this reports a closed pipe.
    output = new BufferedOutputStream(new FileOutputStream(descriptor));
    if (isRegularFile && Files.isReadable(path) && endsWithinLine(path)) {
      output.write('\n');
    }
  }

  /** Writes {@code transactions}, after which the feed is at {@code cursor}. */
  void writeChanges(List<FeedTransaction> transactions, String cursor) throws IOException {
    for (FeedTransaction transaction : transactions) {
      for (int index = 0; index < transaction.changes().size(); index++) {
        writeChangeLine(ChangeJson.encodeLine(transaction, index).toString());
      }
    }
    if (printsCursors && !cursor.equals(lastCursor)) {
      writeLine(ChangeJson.encodeCursor(cursor, changeCount).toString());
    }
    lastCursor = cursor;
    output.flush();
  }

  /** Writes {@code line} before the cursor of the next {@link #writeChanges}, which flushes it. */
  void writeChangeLine(String line) throws IOException {
    writeLine(line);
    changeCount++;
  }

  /** Syncs the output, and then saves its cursor, unless the consumer does that. */
  void saveCursor() throws IOException {
    if (savedCursorFile != null && !lastCursor.equals(savedCursor)) {
      descriptor.sync();
      TextFiles.replaceFile(savedCursorFile, lastCursor + "\n", TextFiles.OWNER_ONLY);
      savedCursor = lastCursor;
    }
  }

  private void writeLine(String line) throws IOException {
    output.write((line + "\n").getBytes(UTF_8));
  }

  /** Returns whether a killed writer has left a partial line, which would corrupt the next one. */
  private static boolean endsWithinLine(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(Math.max(0, file.length() - 1));
      return file.length() > 0 && file.read() != '\n';
    }
  }
}
