package io.rejoindb.benchmarks;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rejoindb.benchmarks.cluster.TemporaryCluster;
import io.rejoindb.platform.disk.Directories;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;

/** Measures what no replicated write can beat on this machine. */
@Command(
    name = "floor",
    description = "Time a loopback round trip and a sync, at the write rate of an average group.")
final class FloorCommand implements Callable<Integer> {
  private static final int SAMPLE_COUNT = 1_000;
  private static final int WARM_UP_COUNT = 5_000;
  private static final int MESSAGE_BYTES = 1_024;
  private static final int BLOCK_BYTES = 4_096;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(6);

  private final long[] roundTripNanos = new long[SAMPLE_COUNT];
  private final long[] syncNanos = new long[SAMPLE_COUNT];
  private final long[] totalNanos = new long[SAMPLE_COUNT];

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = TemporaryCluster.createDirectory();
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept();
        FileChannel file = FileChannel.open(directory.resolve("log"), CREATE_NEW, WRITE)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      Callable<Long> echo = () -> server.getInputStream().transferTo(server.getOutputStream());
      Thread.ofPlatform().daemon().start(new FutureTask<>(echo));
      takeSamples(client, file);
    } finally {
      Directories.deleteTree(directory);
    }
    System.out.println("| Step | p50, ms | p99, ms |");
    System.out.println("| --- | --- | --- |");
    printRow("Round trip", roundTripNanos);
    printRow("Write and fdatasync of 4 KiB, in place", syncNanos);
    printRow("Two round trips and a sync", totalNanos);
    return 0;
  }

  private void takeSamples(Socket client, FileChannel file)
      throws IOException, InterruptedException {
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      file.write(ByteBuffer.allocate(BLOCK_BYTES));
    }
    file.force(true);
    for (int index = 0; index < WARM_UP_COUNT; index++) {
      timeRoundTrip(client);
    }
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      Thread.sleep(SAMPLE_INTERVAL);
      roundTripNanos[index] = timeRoundTrip(client);
      long startNanos = System.nanoTime();
      file.write(ByteBuffer.allocate(BLOCK_BYTES), (long) index * BLOCK_BYTES);
      file.force(false);
      syncNanos[index] = System.nanoTime() - startNanos;
      totalNanos[index] = roundTripNanos[index] + syncNanos[index] + timeRoundTrip(client);
    }
  }

  private static long timeRoundTrip(Socket client) throws IOException {
    long startNanos = System.nanoTime();
    client.getOutputStream().write(new byte[MESSAGE_BYTES]);
    client.getInputStream().skipNBytes(MESSAGE_BYTES);
    return System.nanoTime() - startNanos;
  }

  private static void printRow(String step, long[] nanos) {
    Arrays.sort(nanos);
    System.out.printf(
        "| %s | %.2f | %.2f |%n",
        step, nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 99 / 100] / 1e6);
  }
}
