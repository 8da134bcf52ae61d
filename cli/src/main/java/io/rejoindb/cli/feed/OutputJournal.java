package io.rejoindb.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.platform.disk.Checksums;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Appends each line of the feed to a regular file exactly once. A patch is not idempotent, and the
 * feed may interleave its groups differently when it is read again. So the lines since the saved
 * cursor are synced to {@code CURSOR_FILE.pending} first, and the next run completes them.
 */
final class OutputJournal {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * Lines for {@code offset} of {@code outputPath}, after which the feed is at {@code cursor}.
   *
   * @param baseId identifies the content of the cursor file that the journal continues
   * @param inode that of the output, which tells a new file from one that lacks its first lines
   * @param modificationNanos that of the output, which tells a truncated file from such a one
   */
  @SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
  private record Batch(
      String baseId,
      String outputPath,
      long inode,
      long modificationNanos,
      long offset,
      String cursor,
      byte[] lines) {}

  private final Path cursorFile;
  private final Path journalFile;
  private final FileChannel output;
  private final String outputPath;
  private final Path outputFile;
  private @Nullable FileChannel journal;
  private String baseId;

  /** Completes the output of a killed run, and advances {@code cursorFile} past it. */
  OutputJournal(Path cursorFile, FileChannel output, Path outputPath) throws IOException {
    this.cursorFile = cursorFile;
    this.output = output;
    // A parent process may have opened a file that this one cannot reach by its name.
    this.outputPath = outputPath.toFile().getCanonicalPath();
    outputFile = outputPath;
    journalFile = cursorFile.resolveSibling(cursorFile.getFileName() + ".pending");
    baseId = computeId(Files.exists(cursorFile) ? Files.readAllBytes(cursorFile) : new byte[0]);
    if (Files.exists(journalFile)) {
      replayJournal();
      Files.delete(journalFile);
    }
  }

  /** Appends {@code lines}, after which the feed is at {@code cursor}, to the output. */
  void appendLines(byte[] lines, String cursor) throws IOException {
    if (journal == null) {
      TextFiles.replaceFile(journalFile, "", TextFiles.OWNER_ONLY);
      journal = FileChannel.open(journalFile, WRITE);
    }
    byte[] body =
        encodeBatch(
            new Batch(
                baseId,
                outputPath,
                readInode(outputFile),
                readModificationNanos(outputFile),
                output.size(),
                cursor,
                lines));
    int checksum = Checksums.compute(ByteBuffer.wrap(body));
    writeBytes(
        journal, ByteBuffer.allocate(HEADER_BYTES).putInt(body.length).putInt(checksum).array());
    writeBytes(journal, body);
    journal.force(false);
    writeBytes(output, lines);
  }

  /** Syncs the output and saves {@code cursor}, which follows every appended line. */
  void saveCursor(String cursor) throws IOException {
    output.force(false);
    TextFiles.replaceFile(cursorFile, cursor + "\n", TextFiles.OWNER_ONLY);
    baseId = computeId((cursor + "\n").getBytes(UTF_8));
    if (journal != null) {
      journal.truncate(0);
    }
  }

  /** Must follow {@link #saveCursor}. */
  void deleteJournal() throws IOException {
    if (journal != null) {
      journal.close();
      Files.deleteIfExists(journalFile);
    }
  }

  /** A journal with another base was outdated by a saved cursor, or by the operator's. */
  private void replayJournal() throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(journalFile));
    String cursor = null;
    for (Batch batch; (batch = readBatch(content)) != null && batch.baseId.equals(baseId); ) {
      if (batch.outputPath.equals(outputPath)) {
        completeBatch(batch, output, outputFile);
      } else if (Files.exists(Path.of(batch.outputPath))) {
        try (FileChannel earlierOutput = FileChannel.open(Path.of(batch.outputPath), APPEND)) {
          completeBatch(batch, earlierOutput, Path.of(batch.outputPath));
          earlierOutput.force(false);
        }
      } else {
        throw createChangedOutputError(batch);
      }
      cursor = batch.cursor;
    }
    if (cursor != null) {
      saveCursor(cursor);
    }
  }

  private void completeBatch(Batch batch, FileChannel file, Path path) throws IOException {
    long writtenBytes = Math.min(batch.lines.length, file.size() - batch.offset);
    // A copy with the expected content is accepted, but an empty file has no content to compare.
    boolean wasEmptied =
        file.size() == 0
            && batch.lines.length > 0
            && (readInode(path) != batch.inode
                || readModificationNanos(path) != batch.modificationNanos);
    if (writtenBytes < 0 || wasEmptied || !hasPrefix(batch, (int) writtenBytes)) {
      throw createChangedOutputError(batch);
    }
    file.position(file.size());
    writeBytes(file, Arrays.copyOfRange(batch.lines, (int) writtenBytes, batch.lines.length));
  }

  /** Only the size can be checked of a file that this user may not read. */
  private static boolean hasPrefix(Batch batch, int length) throws IOException {
    Path path = Path.of(batch.outputPath);
    if (!Files.isReadable(path)) {
      return true;
    }
    try (InputStream input = Files.newInputStream(path)) {
      input.skipNBytes(batch.offset);
      return Arrays.equals(input.readNBytes(length), Arrays.copyOf(batch.lines, length));
    }
  }

  private static long readInode(Path path) throws IOException {
    return (Long) Files.getAttribute(path, "unix:ino");
  }

  private static long readModificationNanos(Path path) throws IOException {
    return Files.getLastModifiedTime(path).to(TimeUnit.NANOSECONDS);
  }

  private ConfigException createChangedOutputError(Batch batch) {
    return new ConfigException(
        "the last run was killed while it appended to %s, which has since been moved or changed; put that file back, or delete %s to print the changes after the saved cursor again"
            .formatted(batch.outputPath, journalFile));
  }

  private static byte[] encodeBatch(Batch batch) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream fields = new DataOutputStream(bytes);
    fields.writeLong(batch.inode);
    fields.writeLong(batch.modificationNanos);
    fields.writeLong(batch.offset);
    for (byte[] field :
        List.of(
            batch.baseId.getBytes(UTF_8),
            batch.outputPath.getBytes(UTF_8),
            batch.cursor.getBytes(UTF_8),
            batch.lines)) {
      fields.writeInt(field.length);
      fields.write(field);
    }
    return bytes.toByteArray();
  }

  /** Returns null at the end, and at an incomplete batch, of which the output has nothing. */
  private static @Nullable Batch readBatch(ByteBuffer content) {
    if (content.remaining() < HEADER_BYTES) {
      return null;
    }
    int length = content.getInt();
    int checksum = content.getInt();
    if (length <= 0
        || length > content.remaining()
        || Checksums.compute(content.slice(content.position(), length)) != checksum) {
      return null;
    }
    long inode = content.getLong();
    long modificationNanos = content.getLong();
    long offset = content.getLong();
    return new Batch(
        readText(content),
        readText(content),
        inode,
        modificationNanos,
        offset,
        readText(content),
        readField(content));
  }

  private static String readText(ByteBuffer content) {
    return new String(readField(content), UTF_8);
  }

  private static byte[] readField(ByteBuffer content) {
    byte[] field = new byte[content.getInt()];
    content.get(field);
    return field;
  }

  private static void writeBytes(FileChannel file, byte[] bytes) throws IOException {
    Channels.newOutputStream(file).write(bytes);
  }

  private static String computeId(byte[] cursorFileContent) {
    return UUID.nameUUIDFromBytes(cursorFileContent).toString();
  }
}
