package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.util.internal.ThreadExecutorMap;
import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each call ends once, by its deadline, with its own outcome, whatever is thrown. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallCompletionTest {
  private static final Command<Long> WRITE = Commands.increment("key", 1);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

  private FakeServer server;
  private RejoinClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = new FakeServer();
    client = createClient(server.getAddress());
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void closedClientDefersOneOfItsRefusals() {
    client.close();

    assertThat(
            Stream.generate(() -> client.submit(WRITE).isDone())
                .limit(InlineRefusals.DEFERRAL_INTERVAL))
        .contains(false);
  }

  @Test
  void closedClientCompletesEachRetryAtABoundedStackDepth() {
    client.close();

    assertThat(retryWrite(500).join()).isLessThan(500);
  }

  /** Returns the stack depth at the last of {@code attemptCount} failures. */
  private CompletableFuture<Long> retryWrite(int attemptCount) {
    return attemptCount == 0
        ? CompletableFuture.completedFuture(StackWalker.getInstance().walk(Stream::count))
        : client.submit(WRITE).exceptionallyCompose(failure -> retryWrite(attemptCount - 1));
  }

  @Test
  void requestThatCannotBeEncodedFailsAlone() {
    byte[][] arguments = Arguments.encodeAll("SET", "key", "value");

    List<CompletableFuture<?>> results =
        callOnIoThread(() -> {
          server.script.addAll(List.of(Reply.integer(10), Reply.integer(20)));
          List<CompletableFuture<?>> batch =
              List.of(
                  client.submit(WRITE.withoutToken()),
                  client.submit(Command.write(arguments)),
                  client.submit(WRITE.withoutToken()));
          arguments[2] = null; // The encoder throws after the key.
          return batch;
        });

    assertThat(results.get(0)).succeedsWithin(WAIT_TIMEOUT).isEqualTo(10L);
    assertThat(waitForFailure(results.get(1))).isInstanceOf(NotAppliedException.class);
    assertThat(results.get(2)).succeedsWithin(WAIT_TIMEOUT).isEqualTo(20L);
    assertThat(server.dataRequests).hasSize(3);
  }

  @Test
  void errorInAResultDecoderLeavesTheOutcomeOfAWriteUnknown() {
    Command<Long> write =
        Command.create(
            Command.Kind.EXACTLY_ONCE_WRITE,
            reply -> {
              throw new OutOfMemoryError("injected");
            },
            WRITE.arguments);

    assertThat(waitForFailure(client.submit(write))).isInstanceOf(UnknownOutcomeException.class);
    assertThat(client.execute(WRITE)).isOne();
  }

  @Test
  void callsEndWhenTheirIoThreadTerminates() {
    CompletableFuture<Long> pending =
        callOnIoThread(() -> {
          server.isSilent = true;
          CompletableFuture<Long> result = client.submit(WRITE);
          ThreadExecutorMap.currentExecutor().shutdownGracefully(0, 0, TimeUnit.SECONDS);
          return result;
        });

    assertThat(waitForFailure(pending)).isInstanceOf(RejoinException.class);
    assertThatThrownBy(() -> client.execute(WRITE)).isInstanceOf(NotAppliedException.class);
  }

  @Test
  void replyThatExceedsTheHeapFailsOnlyItsCall(@TempDir Path directory) throws Exception {
    server.script.add(Reply.array(Collections.nCopies(16_000, Reply.bulk(new byte[5_000]))));
    Path outputFile = directory.resolve("output");

    Process application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapApplication.class.getName(),
                server.getAddress())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(application.waitFor(45, TimeUnit.SECONDS)).isTrue();
    } finally {
      application.destroyForcibly();
    }

    assertThat(Files.readString(outputFile, UTF_8))
        .contains("HGETALL got a reply that does not fit in the heap", "next result: 1");
    assertThat(server.dataRequests).hasSize(2);
  }

  @Test
  void sendsNoCallAfterAPausePastItsDeadline() {
    Duration timeout = Duration.ofMillis(100);

    CompletableFuture<Long> overdue =
        callOnIoThread(() -> {
          CompletableFuture<Long> result = client.submit(WRITE.withTimeout(timeout));
          // This task runs after the call is routed, and before its connection is flushed.
          ThreadExecutorMap.currentExecutor().execute(() -> pauseThread(timeout));
          return result;
        });

    assertThat(waitForFailure(overdue)).isInstanceOf(NotAppliedException.class);
    client.execute(WRITE);
    assertThat(server.dataRequests).hasSize(2);
  }

  @Test
  void reportsTheElapsedTimeBeforeACallAndIgnoresAnError() {
    client.execute(WRITE);
    long reportCount = server.countCommands("RJ.ELAPSED");
    pauseThread(Duration.ofSeconds(2));

    assertThat(client.execute(WRITE)).isOne();

    assertThat(server.countCommands("RJ.ELAPSED")).isGreaterThan(reportCount);
  }

  @Test
  void resendsNoWriteAfterASuspendThatOnlyTheWallClockShows() {
    Call<Long> call = new Call<>(WRITE.withToken("token"), null, WAIT_TIMEOUT.toNanos());
    long laterMillis = System.currentTimeMillis() + Duration.ofMinutes(10).toMillis();
    assertThat(call.canSend(call.startNanos, laterMillis)).isTrue();

    call.encode(Unpooled.buffer());

    assertThat(call.canSend(call.startNanos, laterMillis)).isFalse();
  }

  /** Returns the result of {@code action}, which runs in the callback of a write. */
  private <T> T callOnIoThread(Supplier<T> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    client.submit(
        WRITE,
        new Callback<Long>() {
          @Override
          public void onSuccess(Long value) {
            result.complete(action.get());
          }

          @Override
          public void onFailure(RejoinException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result.join();
  }

  private static void pauseThread(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  private static Throwable waitForFailure(CompletableFuture<?> result) {
    return result
        .handle((value, failure) -> failure)
        .orTimeout(WAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  private static RejoinClient createClient(String seed) {
    return RejoinClient.builder().seeds(seed).timeout(Duration.ofSeconds(30)).build();
  }

  /** Reads a reply that exceeds its heap, and then a small one on the same I/O thread. */
  static final class SmallHeapApplication {
    private SmallHeapApplication() {}

    public static void main(String[] arguments) {
      try (RejoinClient client = createClient(arguments[0])) {
        try {
          client.execute(Command.read(Arguments.encodeAll("HGETALL", "key")));
        } catch (NotAppliedException failure) {
          System.out.println(failure.getMessage());
        }
        System.out.println("next result: " + client.execute(Commands.getVersion("key")));
      }
    }
  }
}
