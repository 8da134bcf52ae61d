package io.rejoindb.frontend.diagnostics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** The latest slow requests, as entries of {@code SLOWLOG GET}. Thread-safe. */
public final class SlowLog {
  public static final String THRESHOLD_PARAMETER = "slowlog-log-slower-than";
  public static final int MAX_ENTRY_COUNT = 128;

  private static final int MAX_ARGUMENT_COUNT = 32;
  private static final int MAX_ARGUMENT_BYTES = 128;

  private final InstantSource clock;
  private final Deque<Reply> entries = new ArrayDeque<>();
  private long nextId;
  private volatile long thresholdMicros = 10_000;

  public SlowLog(InstantSource clock) {
    this.clock = clock;
  }

  public long getThresholdMicros() {
    return thresholdMicros;
  }

  /** A negative value of {@code micros} disables the log. */
  public void setThresholdMicros(long micros) {
    thresholdMicros = micros;
  }

  public boolean isSlow(long latencyNanos) {
    long micros = thresholdMicros;
    return micros >= 0 && latencyNanos / 1_000 >= micros;
  }

  public void addEntry(ClientSession session, Request request, long latencyNanos) {
    Reply arguments = abbreviateArguments(request.listArguments());
    Reply time = Reply.integer(clock.instant().getEpochSecond());
    synchronized (this) {
      entries.addFirst(
          Reply.array(
              Reply.integer(nextId++),
              time,
              Reply.integer(latencyNanos / 1_000),
              arguments,
              Reply.bulk(session.getRemoteAddress()),
              Reply.bulk(session.getName())));
      if (entries.size() > MAX_ENTRY_COUNT) {
        entries.removeLast();
      }
    }
  }

  /** Returns at most {@code maxCount} entries, newest first. */
  public synchronized List<Reply> listEntries(long maxCount) {
    return entries.stream().limit(maxCount).toList();
  }

  public synchronized void clearEntries() {
    entries.clear();
  }

  /** The commands of a transaction follow the word {@code EXEC}. */
  private static Reply abbreviateArguments(List<byte[][]> commands) {
    List<Reply> words = new ArrayList<>();
    if (commands.size() != 1) {
      words.add(Reply.bulk("EXEC"));
    }
    long totalCount =
        words.size() + commands.stream().mapToLong(arguments -> arguments.length).sum();
    long keptCount = totalCount > MAX_ARGUMENT_COUNT ? MAX_ARGUMENT_COUNT - 1 : totalCount;
    words.addAll(
        commands.stream()
            .flatMap(Arrays::stream)
            .limit(keptCount - words.size())
            .map(SlowLog::abbreviateArgument)
            .toList());
    if (keptCount < totalCount) {
      words.add(Reply.bulk("... (" + (totalCount - keptCount) + " more arguments)"));
    }
    return Reply.array(words);
  }

  private static Reply abbreviateArgument(byte[] argument) {
    if (argument.length <= MAX_ARGUMENT_BYTES) {
      return Reply.bulk(argument);
    }
    byte[] suffix =
        ("... (" + (argument.length - MAX_ARGUMENT_BYTES) + " more bytes)").getBytes(UTF_8);
    return Reply.bulk(
        ByteBuffer.allocate(MAX_ARGUMENT_BYTES + suffix.length)
            .put(argument, 0, MAX_ARGUMENT_BYTES)
            .put(suffix)
            .array());
  }
}
