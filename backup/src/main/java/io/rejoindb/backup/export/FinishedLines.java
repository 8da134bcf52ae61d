package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The first {@code lineCount} lines of {@code file}, which an interrupted import has written.
 *
 * @param missingLines the numbers of those that start a record whose key no longer exists
 */
record FinishedLines(Path file, int lineCount, BitSet missingLines) {
  private static final int MAX_PENDING_CHECK_COUNT = 512;

  private record PendingCheck(int lineNumber, CompletableFuture<Reply> reply) {}

  private record Position(int fileIndex, int lineNumber) {}

  private interface KeyVisitor {
    void visitKey(byte[] key, Position position);
  }

  /** Finds the records whose keys do not exist, as after a flush. */
  static FinishedLines checkKeys(RejoinClient client, Path file, int lineCount) {
    FinishedLines lines = new FinishedLines(file, lineCount, new BitSet());
    Queue<PendingCheck> checks = new ArrayDeque<>();
    lines.visitKeys((key, line) -> {
      checks.add(
          new PendingCheck(line, client.submit(Command.read("EXISTS".getBytes(UTF_8), key))));
      if (checks.size() == MAX_PENDING_CHECK_COUNT) {
        lines.finishCheck(checks.remove());
      }
    });
    checks.forEach(lines::finishCheck);
    return lines;
  }

  private void finishCheck(PendingCheck check) {
    if (!RecordWriter.waitForReply(check.reply()).equals(new Reply.Int(1))) {
      missingLines.set(check.lineNumber());
    }
  }

  /**
   * Clears each missing line that a later finished line of {@code files} replaces. The later line
   * need not be missing, since a key can expire between two checks.
   */
  static void clearReplacedLines(List<FinishedLines> files) {
    if (files.stream().allMatch(lines -> lines.missingLines.isEmpty())) {
      return;
    }
    IntStream.Builder hashes = IntStream.builder();
    visitAllKeys(
        files,
        (key, position) -> {
          if (files.get(position.fileIndex()).missingLines.get(position.lineNumber())) {
            hashes.add(computeHash(key));
          }
        });
    int[] sortedHashes = hashes.build().sorted().toArray();
    // Only the keys whose hashes repeat are kept in memory.
    BitSet seenHashIndexes = new BitSet();
    Map<ByteBuffer, Position> lastPositionByKey = new HashMap<>();
    visitAllKeys(
        files,
        (key, position) -> {
          int hashIndex = Arrays.binarySearch(sortedHashes, computeHash(key));
          if (hashIndex >= 0) {
            if (seenHashIndexes.get(hashIndex)) {
              lastPositionByKey.put(ByteBuffer.wrap(key), position);
            }
            seenHashIndexes.set(hashIndex);
          }
        });
    visitAllKeys(
        lastPositionByKey.isEmpty() ? List.of() : files,
        (key, position) -> {
          if (!position.equals(lastPositionByKey.getOrDefault(ByteBuffer.wrap(key), position))) {
            files.get(position.fileIndex()).missingLines.clear(position.lineNumber());
          }
        });
  }

  private static int computeHash(byte[] key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    return (int) checksum.getValue();
  }

  private static void visitAllKeys(List<FinishedLines> files, KeyVisitor visitor) {
    for (int index = 0; index < files.size(); index++) {
      int fileIndex = index;
      files
          .get(fileIndex)
          .visitKeys((key, line) -> visitor.visitKey(key, new Position(fileIndex, line)));
    }
  }

  /** Passes the key and the first line number of each record. */
  private void visitKeys(ObjIntConsumer<byte[]> visitor) {
    try (RecordParser parser = new RecordParser(file)) {
      for (Change.Write part;
          (part = parser.readPart()) != null && parser.getLineNumber() <= lineCount; ) {
        if (part.baseKey() == null) {
          visitor.accept(part.key(), (int) parser.getLineNumber());
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
