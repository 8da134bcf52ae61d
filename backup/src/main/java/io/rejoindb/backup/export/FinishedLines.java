package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.AdminException;
import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The first {@code lineCount} lines of {@code file}, which an interrupted import has written. */
record FinishedLines(Path file, long lineCount) {
  private static final int MAX_PENDING_CHECK_COUNT = 512;

  private record PendingCheck(long lineNumber, CompletableFuture<Reply> reply) {}

  /**
   * Throws {@link AdminException} if the key of a record that has not expired does not exist. Only
   * the operator knows whether it was deleted on purpose, or lost by a flush.
   */
  void checkKeysExist(RejoinClient client) {
    Queue<PendingCheck> checks = new ArrayDeque<>();
    try (RecordParser parser = new RecordParser(file)) {
      for (Change.Write part;
          (part = parser.readPart()) != null && parser.getLineNumber() <= lineCount; ) {
        if (part.baseKey() == null && !mayHaveExpired(part)) {
          Command<Reply> exists = Command.read("EXISTS".getBytes(UTF_8), part.key());
          checks.add(new PendingCheck(parser.getLineNumber(), client.submit(exists)));
        }
        if (checks.size() == MAX_PENDING_CHECK_COUNT) {
          finishCheck(checks.remove());
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    checks.forEach(this::finishCheck);
  }

  private static boolean mayHaveExpired(Change.Write record) {
    return record.expiryTime() != 0
        && record.expiryTime() <= System.currentTimeMillis() + AgreedTime.TOLERANCE_MILLIS;
  }

  private void finishCheck(PendingCheck check) {
    if (!RecordWriter.waitForReply(check.reply()).equals(new Reply.Int(1))) {
      throw new AdminException(
          "%s:%d was imported before the interruption, but its key no longer exists; pass --keep-deleted to resume without the deleted keys, or --restart to write every line again"
              .formatted(file, check.lineNumber()));
    }
  }
}
