package io.rejoindb.backup.valkey;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Commands whose reply is text, and the transfer of a snapshot, which is no RESP value. */
final class ValkeyConnection {
  private static final int MAX_LINE_BYTES = 4 << 10;
  private static final int MAX_TEXT_BYTES = 16 << 20;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final String DELIMITER_PREFIX = "$EOF:";
  private static final Pattern SNAPSHOT_AGE =
      Pattern.compile("rdb_current_bgsave_time_sec:(\\d{1,18})");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final InputStream input;
  private final OutputStream output;
  private boolean hasAnswered;

  ValkeyConnection(InputStream input, OutputStream output) {
    this.input = new BufferedInputStream(input, BUFFER_BYTES);
    this.output = output;
  }

  /** Returns the text of a simple or bulk reply. Throws for an error. */
  String callCommand(String... words) throws IOException {
    String line = sendCommand(words);
    if (line.startsWith("+")) {
      return line.substring(1);
    }
    byte[] text = input.readNBytes((int) parseLength(line, MAX_TEXT_BYTES));
    readLine();
    return new String(text, UTF_8);
  }

  /**
   * Returns once the snapshot that is in progress, if any, has ended. {@code SYNC} could join it,
   * and would then lack the writes since its start.
   */
  void waitForRunningSnapshot(Runnable onWaiting) throws IOException {
    for (long previousAge = -1; ; LockSupport.parkNanos(POLL_INTERVAL.toNanos())) {
      // The server reports -1 without a snapshot, and a lower age for a later one.
      Matcher age = SNAPSHOT_AGE.matcher(callCommand("INFO", "persistence"));
      if (!age.find() || Long.parseLong(age.group(1)) < previousAge) {
        return;
      }
      if (previousAge < 0) {
        onWaiting.run();
      }
      previousAge = Long.parseLong(age.group(1));
    }
  }

  /** Copies a snapshot to {@code target}, and reports the size of each part. */
  void copySnapshot(OutputStream target, LongConsumer progress) throws IOException {
    // Valkey otherwise writes RDB version 11, and aborts at a hash with expiring fields. A server
    // that rejects this option has no such hash.
    var _ = exchangeLine("REPLCONF", "version", "9.0.0");
    // A server that knows these options needs no disk, and buffers no later writes.
    callCommand("REPLCONF", "capa", "eof", "rdb-only", "1");
    String header = sendCommand("SYNC");
    boolean isDelimited = header.startsWith(DELIMITER_PREFIX);
    byte[] delimiter =
        isDelimited
            ? header.substring(DELIMITER_PREFIX.length()).getBytes(ISO_8859_1)
            : new byte[0];
    long remainingBytes = isDelimited ? Long.MAX_VALUE : parseLength(header, Long.MAX_VALUE);
    // The last bytes stay in the buffer until they are known not to be the delimiter.
    byte[] buffer = new byte[delimiter.length + BUFFER_BYTES];
    int heldBytes = 0;
    while (isDelimited
        ? !Arrays.equals(buffer, 0, heldBytes, delimiter, 0, delimiter.length)
        : remainingBytes > 0) {
      int readBytes = input.read(buffer, heldBytes, (int) Math.min(BUFFER_BYTES, remainingBytes));
      if (readBytes < 0) {
        throw new EOFException("the server closed the connection within the snapshot");
      }
      remainingBytes -= readBytes;
      int dataBytes = Math.max(0, heldBytes + readBytes - delimiter.length);
      heldBytes += readBytes - dataBytes;
      target.write(buffer, 0, dataBytes);
      System.arraycopy(buffer, dataBytes, buffer, 0, heldBytes);
      progress.accept(dataBytes);
    }
  }

  /** Returns the first line of the reply. The server sends empty ones while it takes a snapshot. */
  private String exchangeLine(String... words) throws IOException {
    Reply request = Reply.array(Arrays.stream(words).map(Reply::bulk).toArray(Reply[]::new));
    output.write(RespEncoder.encodeToBytes(request, RespVersion.RESP2));
    String line;
    do {
      line = readLine();
    } while (line.isEmpty());
    hasAnswered = true;
    return line;
  }

  /** Like {@link #exchangeLine}, but throws for an error. */
  private String sendCommand(String... words) throws IOException {
    String line = exchangeLine(words);
    if (line.startsWith("-")) {
      throw new ProtocolException("the server refused " + words[0] + ": " + line.substring(1));
    }
    return line;
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException(
            "the server closed the connection; "
                + (hasAnswered ? "its log may name the cause" : "does it expect TLS?"));
      }
      if (line.append((char) next).length() > MAX_LINE_BYTES) {
        throw createSyntaxError();
      }
    }
    return line.toString().stripTrailing();
  }

  private static long parseLength(String line, long maxLength) throws ProtocolException {
    if (!line.matches("\\$\\d{1,18}") || Long.parseLong(line.substring(1)) > maxLength) {
      throw createSyntaxError();
    }
    return Long.parseLong(line.substring(1));
  }

  private static ProtocolException createSyntaxError() {
    return new ProtocolException("the reply is not that of Valkey or Redis");
  }
}
