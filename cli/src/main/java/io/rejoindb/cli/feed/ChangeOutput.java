package io.rejoindb.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.backup.export.ChangeJson;
import io.rejoindb.client.FeedTransaction;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes changes as JSON lines, and tracks the cursor up to which they are delivered: synced to a
 * regular file, or read from a pipe before a later read. A buffered reader reads again only when
 * its consumer has handled the complete lines of the buffer.
 */
public final class ChangeOutput {
  private static final int FILE_TYPE_MASK = 0170000;
  private static final int FILE_TYPE_PIPE = 0010000;

  private final FileDescriptor descriptor;
  private final OutputStream output;
  private final boolean isRegularFile;
  private final boolean printsCursors;

  /** Reports the unread bytes of a pipe, also at its writing end. Null for any other output. */
  private final @Nullable FileInputStream pipe;

  /** Null for a regular file, and if no cursor file is written. */
  private final @Nullable WriteMarker writeMarker;

  private final Queue<Checkpoint> undeliveredCheckpoints = new ArrayDeque<>();

  /** The lines after the last delivered checkpoint, if the output is a pipe without cursors. */
  private final Queue<Line> undeliveredLines = new ArrayDeque<>();

  private @Nullable String deliveredCursor;
  private long writtenBytes;
  private long readBytes;

  /** The previous value of {@link #readBytes}. */
  private long handledBytes;

  /** The offset at which an undelivered cursor has advanced without a line, or 0 once forced. */
  private long replacedCheckpointOffset;

  /** The checkpoints before this offset have older cursors than the forced one. */
  private long forcedCheckpointOffset;

  private String lastCursor = "";

  /** {@code cursor} continues after the first {@code writtenBytes} of the output. */
  private record Checkpoint(long writtenBytes, String cursor) {}

  private record Line(long endOffset, String text) {}

  /** {@code path} names the file that {@code descriptor} has open. */
  public ChangeOutput(
      FileDescriptor descriptor, Path path, boolean printsCursors, @Nullable Path cursorFile)
      throws IOException {
    this.descriptor = descriptor;
    this.printsCursors = printsCursors;
    // Unlike System.out, this reports a closed pipe.
    output = new BufferedOutputStream(new FileOutputStream(descriptor));
    isRegularFile = Files.isRegularFile(path);
    boolean isPipe =
        Files.exists(path)
            && ((int) Files.getAttribute(path, "unix:mode") & FILE_TYPE_MASK) == FILE_TYPE_PIPE;
    pipe = isPipe ? new FileInputStream(descriptor) : null;
    writeMarker =
        cursorFile == null || printsCursors || isRegularFile || !Files.exists(path)
            ? null
            : new WriteMarker(cursorFile, path);
    if ((writeMarker != null && writeMarker.isPresent())
        || (isRegularFile && Files.isReadable(path) && endsWithinLine(path))) {
      output.write('\n');
    }
  }

  /** Writes {@code transactions}, after which the feed is at {@code cursor}. */
  public void writeChanges(List<FeedTransaction> transactions, String cursor) throws IOException {
    for (FeedTransaction transaction : transactions) {
      for (int index = 0; index < transaction.changes().size(); index++) {
        writeLine(ChangeJson.encodeLine(transaction, index).toString());
      }
    }
    if (!cursor.equals(lastCursor)) {
      lastCursor = cursor;
      if (printsCursors) {
        writeLine(ChangeJson.encodeCursor(cursor).toString());
      }
      // Without new lines, the cursor replaces the previous one, which bounds the queue.
      if (undeliveredCheckpoints.removeIf(checkpoint -> checkpoint.writtenBytes == writtenBytes)) {
        replacedCheckpointOffset = writtenBytes;
      }
      undeliveredCheckpoints.add(new Checkpoint(writtenBytes, cursor));
    }
    try {
      output.flush();
    } catch (IOException failure) {
      handleWriteFailure();
      throw failure;
    }
    if (writeMarker != null) {
      writeMarker.deleteFile();
    }
    updateDeliveredCursor();
  }

  /**
   * Makes {@link #takeDeliveredCursor} return the last written cursor, followed by the undelivered
   * lines, which the next run must write first. It is for lines that the feed may become unable to
   * repeat.
   */
  public void forceCheckpoint() {
    forcedCheckpointOffset = writtenBytes;
    replacedCheckpointOffset = 0;
    deliveredCursor =
        Stream.concat(Stream.of(lastCursor), undeliveredLines.stream().map(Line::text))
            .collect(Collectors.joining("\n"));
  }

  /** Returns the latest cursor that has been delivered since the previous call, or null. */
  public @Nullable String takeDeliveredCursor() throws IOException {
    updateDeliveredCursor();
    if (replacedCheckpointOffset > handledBytes) {
      // Entries without a line, such as a slot move's, cause no read but expire earlier cursors.
      forceCheckpoint();
    }
    String cursor = deliveredCursor;
    if (isRegularFile && cursor != null) {
      descriptor.sync();
    }
    deliveredCursor = null;
    return cursor;
  }

  private void updateDeliveredCursor() throws IOException {
    long currentReadBytes = writtenBytes - countUnreadBytes();
    if (currentReadBytes > readBytes) {
      handledBytes = readBytes;
      readBytes = currentReadBytes;
    }
    long deliveredBytes = pipe == null ? writtenBytes : handledBytes;
    while (!undeliveredCheckpoints.isEmpty()
        && undeliveredCheckpoints.element().writtenBytes <= deliveredBytes) {
      Checkpoint checkpoint = undeliveredCheckpoints.remove();
      if (checkpoint.writtenBytes >= forcedCheckpointOffset) {
        deliveredCursor = checkpoint.cursor;
      }
      while (!undeliveredLines.isEmpty()
          && undeliveredLines.element().endOffset <= checkpoint.writtenBytes) {
        undeliveredLines.remove();
      }
    }
  }

  /** Ends the output. If the pipe is drained, all lines count as delivered: no read will follow. */
  public void finishOutput() throws IOException {
    if (countUnreadBytes() == 0) {
      readBytes = writtenBytes;
      handledBytes = writtenBytes;
    }
  }

  public int countUnreadBytes() throws IOException {
    return pipe == null ? 0 : pipe.available();
  }

  /** The reader has gone. The next one gets a partial line only if the pipe retains bytes. */
  private void handleWriteFailure() throws IOException {
    if (writeMarker != null && countUnreadBytes() == 0) {
      writeMarker.deleteFile();
    }
  }

  /** Writes {@code line} before the cursor of the next {@link #writeChanges}, which flushes it. */
  public void writeLine(String line) throws IOException {
    byte[] bytes = (line + "\n").getBytes(UTF_8);
    if (writeMarker != null) {
      writeMarker.createFile();
    }
    try {
      output.write(bytes);
    } catch (IOException failure) {
      handleWriteFailure();
      throw failure;
    }
    writtenBytes += bytes.length;
    if (pipe != null && !printsCursors) {
      undeliveredLines.add(new Line(writtenBytes, line));
    }
  }

  /** Returns whether a killed writer has left a partial line, which would corrupt the next one. */
  private static boolean endsWithinLine(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(Math.max(0, file.length() - 1));
      return file.length() > 0 && file.read() != '\n';
    }
  }
}
