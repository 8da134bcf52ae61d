package io.rejoindb.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Sends increments to the program of a {@link ClientLibrary} without waiting for its replies. */
final class CounterTraffic implements AutoCloseable {
  private final Process process;
  private final PrintWriter input;
  private final AtomicLong maxReply = new AtomicLong();
  private volatile String lastLine = "";

  CounterTraffic(List<String> command) throws IOException {
    process = new ProcessBuilder(command).redirectErrorStream(true).start();
    input = new PrintWriter(process.outputWriter(UTF_8), true);
    Thread.ofPlatform().daemon().start(this::readReplies);
  }

  void sendIncrement(String key) {
    input.println("INCR " + key);
  }

  long getMaxReply() {
    return maxReply.get();
  }

  String getLastLine() {
    return lastLine;
  }

  @Override
  public void close() {
    process.toHandle().destroyForcibly();
  }

  private void readReplies() {
    process
        .inputReader(UTF_8)
        .lines()
        .forEach(line -> {
          lastLine = line;
          if (line.matches("[0-9]+")) {
            maxReply.accumulateAndGet(Long.parseLong(line), Math::max);
          }
        });
  }
}
