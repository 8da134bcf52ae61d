package io.rejoindb.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.backup.export.ChangeJson;
import io.rejoindb.client.FeedTransaction;
import io.rejoindb.config.ConfigException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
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
  /** Each batch costs a sync of the journal. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final OutputStream output;
  private final boolean printsCursors;
  private final @Nullable OutputJournal journal;
  private final ByteArrayOutputStream batch = new ByteArrayOutputStream();

  /** False after a failed write, which only the next run can repair, and after closing. */
  private boolean isWritable = true;

  private long changeCount;
  private String lastCursor = "";
  private String savedCursor = "";

  /**
   * Opens the output, and completes that of a killed run, which advances {@code cursorFile}.
   *
   * @param path names the file that {@code descriptor} has open
   * @throws ConfigException if {@code cursorFile} would advance past lines that cannot be synced
   */
  ChangeOutput(
      FileDescriptor descriptor, Path path, boolean printsCursors, @Nullable Path cursorFile)
      throws IOException {
    this.printsCursors = printsCursors;
    Path savedCursorFile = printsCursors ? null : cursorFile;
    boolean isRegularFile = Files.isRegularFile(path);
    if (savedCursorFile != null && !isRegularFile) {
      throw new ConfigException(
          "--cursor-file advances only if standard output is a regular file, because the reader of a"
              + " pipe can lose lines that it has read; append the output to a file with >>, or add"
              + " --print-cursor and let the consumer save the cursor");
    }
    // Unlike System.out, this reports a closed pipe.
    FileOutputStream stream = new FileOutputStream(descriptor);
    journal =
        savedCursorFile == null
            ? null
            : new OutputJournal(savedCursorFile, stream.getChannel(), path);
    if (isRegularFile && Files.isReadable(path) && endsWithinLine(path)) {
      stream.write('\n');
    }
    output = journal == null ? new BufferedOutputStream(stream) : batch;
  }

  /**
   * Writes {@code transactions}, after which the feed is at {@code cursor}. With a journal, they
   * wait for a full batch, a call without transactions, or {@link #saveCursor}.
   */
  synchronized void writeChanges(List<FeedTransaction> transactions, String cursor)
      throws IOException {
    if (!isWritable) {
      return;
    }
    isWritable = false;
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
    if (transactions.isEmpty() || batch.size() >= MAX_BATCH_BYTES) {
      appendBatch();
    }
    isWritable = true;
  }

  /** Writes {@code line} before the cursor of the next {@link #writeChanges}, which flushes it. */
  synchronized void writeChangeLine(String line) throws IOException {
    writeLine(line);
    changeCount++;
  }

  synchronized boolean hasWaitingLines() {
    return batch.size() > 0;
  }

  /** Syncs the output, and then saves its cursor, unless the consumer does that. */
  synchronized void saveCursor() throws IOException {
    if (journal != null && isWritable && !lastCursor.equals(savedCursor)) {
      isWritable = false;
      appendBatch();
      journal.saveCursor(lastCursor);
      savedCursor = lastCursor;
      isWritable = true;
    }
  }

  /** Saves the cursor, so that the output may be moved before the next run, and writes no more. */
  void close() throws IOException {
    // Without a journal, the writing thread may be blocked on a pipe.
    if (journal != null) {
      synchronized (this) {
        saveCursor();
        if (isWritable) {
          isWritable = false;
          journal.deleteJournal();
        }
      }
    }
  }

  private void appendBatch() throws IOException {
    if (journal != null && batch.size() > 0) {
      journal.appendLines(batch.toByteArray(), lastCursor);
      batch.reset();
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
