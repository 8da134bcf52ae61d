package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Measures the record service alone: entries commit at once, and there is no network or log.
 *
 * <p>Usage: {@code RecordBenchmark DIRECTORY KEY_COUNT WORKLOAD...}, where a workload is {@code
 * set}, {@code once-sequenced}, {@code once-opaque}, {@code get}, {@code mixed}, {@code outbox}, or
 * one that appends to a single key: {@code LPUSH}, {@code ZADD} or {@code XADD}.
 */
final class RecordBenchmark implements ServingPort {
  private static final int CONNECTION_COUNT = 8;
  private static final int PIPELINE_DEPTH = 256;
  private static final Duration DURATION = Duration.ofSeconds(4);
  private static final byte[] SET = "SET".getBytes(UTF_8);
  private static final byte[] GET = "GET".getBytes(UTF_8);
  private static final byte[] ONCE = "RJ.ONCE".getBytes(UTF_8);

  /** The arguments after the key. A random number replaces {@code #}. */
  private static final Map<String, String> APPEND_SUFFIXES =
      Map.of("LPUSH", "v".repeat(100), "ZADD", "# member:#", "XADD", "* field " + "v".repeat(100));

  private final RecordService service =
      new RecordService(
          RecordOptions.createDefault(), this, new ThreadLoop(), Throwable::printStackTrace);
  private final ExecutorService applyThread = Executors.newSingleThreadExecutor();
  private final StateStore store;
  private final byte[][] keys;
  private final byte[] value = new byte[1024];
  private volatile LogIndex commitIndex = LogIndex.ZERO;

  private RecordBenchmark(LocalDisk disk, int keyCount) throws IOException {
    store = service.getStoreFactory().open(disk, Disk.ROOT);
    keys =
        IntStream.range(0, keyCount)
            .mapToObj(index -> ("order:" + index).getBytes(UTF_8))
            .toArray(byte[][]::new);
    new Random(1).nextBytes(value);
    History history = History.createInitial(new HistoryId(UUID.randomUUID()));
    service.startServing(new ServingSession(1, history, new Term(1), LogIndex.ZERO));
  }

  public static void main(String[] arguments) throws Exception {
    try (LocalDisk disk = LocalDisk.lock(Files.createDirectory(Path.of(arguments[0])))) {
      RecordBenchmark benchmark = new RecordBenchmark(disk, Integer.parseInt(arguments[1]));
      for (String workload : List.of(arguments).subList(2, arguments.length)) {
        if (workload.equals("outbox")) {
          benchmark.measureOutbox();
        } else {
          benchmark.measureThroughput(workload);
        }
      }
      benchmark.service.stopServing();
      benchmark.applyThread.close();
      benchmark.store.close();
    }
  }

  private void measureThroughput(String workload) throws Exception {
    long deadlineNanos = System.nanoTime() + DURATION.toNanos();
    long requestCount = 0;
    try (ExecutorService clients = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
      List<Future<Long>> counts = new ArrayList<>();
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        counts.add(clients.submit(() -> runClient(workload, deadlineNanos)));
      }
      for (Future<Long> count : counts) {
        requestCount += count.get();
      }
    }
    System.out.printf("%-15s %,10d requests/s%n", workload, requestCount / DURATION.toSeconds());
  }

  private long runClient(String workload, long deadlineNanos) {
    long streamId = ThreadLocalRandom.current().nextLong();
    long requestCount = 0;
    try (TestConnection connection = new TestConnection(service)) {
      while (System.nanoTime() < deadlineNanos) {
        List<Request> requests = new ArrayList<>();
        while (requests.size() < PIPELINE_DEPTH) {
          requests.add(createRequest(workload, streamId, requestCount++));
        }
        List<CompletableFuture<Reply>> replies = connection.send(requests);
        replies.getLast().join();
        if (replies.stream().anyMatch(reply -> reply.join() instanceof Reply.SimpleError)) {
          throw new IllegalStateException("a request of workload " + workload + " failed");
        }
      }
    }
    return requestCount;
  }

  private Request createRequest(String workload, long streamId, long number) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    byte[] key = keys[random.nextInt(keys.length)];
    if (workload.startsWith("once")) {
      ByteBuffer token = ByteBuffer.allocate(25).put((byte) 1).putLong(streamId).putLong(0);
      token.putLong(workload.equals("once-opaque") ? random.nextLong() | Long.MIN_VALUE : number);
      return TestConnection.createRequest(ONCE, key, token.array(), SET, key, value);
    }
    String suffix = APPEND_SUFFIXES.get(workload);
    if (suffix != null) {
      String text =
          workload + " " + workload + " " + suffix.replace("#", Integer.toString(random.nextInt()));
      return TestConnection.createRequest(
          Arrays.stream(text.split(" ")).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new));
    }
    return workload.equals("set") || (workload.equals("mixed") && random.nextInt(5) == 0)
        ? TestConnection.createRequest(SET, key, value)
        : TestConnection.createRequest(GET, key);
  }

  /** Reads the head of a queue from which a million rows are consumed, 20 at a time. */
  private void measureOutbox() {
    try (TestConnection connection = new TestConnection(service)) {
      long[] pageNanos = new long[10_000];
      for (int step = 0; step < 50_000; step++) {
        StringBuilder insert = new StringBuilder("MSET");
        StringBuilder delete = new StringBuilder("DEL");
        for (long row = 1_000_000_000 + 20L * step, end = row + 20; row < end; row++) {
          insert.append(" {outbox}").append(row + 100).append(" event");
          delete.append(" {outbox}").append(row);
        }
        connection.send(insert.toString(), delete.toString()).getLast().join();
        connection.call("EXISTS {outbox}");
        long startNanos = System.nanoTime();
        connection.call("RJ.RANGE {outbox} LIMIT 10");
        pageNanos[step % pageNanos.length] = System.nanoTime() - startNanos;
        if ((step + 1) % pageNanos.length == 0) {
          Arrays.sort(pageNanos);
          System.out.printf(
              "outbox after %,9d deletions: page p50 %d us, p99 %d us%n",
              20 * (step + 1), pageNanos[5000] / 1000, pageNanos[9900] / 1000);
        }
      }
    }
  }

  @Override
  public void propose(ServingSession session, byte[] payload, ProposalCallback callback) {
    LogPosition position = new LogPosition(session.term(), commitIndex.next());
    commitIndex = position.index();
    callback.onCommitted(position);
    applyThread.execute(() -> {
      try {
        store.apply(List.of(new DataEntry(position, payload)));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    });
  }

  @Override
  public void confirmRead(ServingSession session, ReadCallback callback) {
    callback.onConfirmed(commitIndex);
  }
}
