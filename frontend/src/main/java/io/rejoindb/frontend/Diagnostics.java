package io.rejoindb.frontend;

import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/** The process-wide state behind the {@link DiagnosticCommands}. Thread-safe. */
final class Diagnostics {
  private static final int MAX_PENDING_REPORT_COUNT = 4;

  final SlowLog slowLog = new SlowLog();
  final HotKeys hotKeys = new HotKeys();
  final SlotStatistics slotStatistics = new SlotStatistics();
  final Map<Long, ClientState> clientsById = new ConcurrentSkipListMap<>();

  /** A reply enters the memory budget once it is complete, so this bounds those that are not. */
  private final Semaphore reportPermits = new Semaphore(MAX_PENDING_REPORT_COUNT);

  /** Computes a reply of up to some megabytes on a bulk loop, where it delays no heartbeat. */
  Exchange startReport(ClientState client, Supplier<Reply> reportSupplier) {
    return startReport(client, CompletableFuture.completedFuture(reportSupplier), Supplier::get);
  }

  /** Computes a reply once {@code input} is available. */
  <T> Exchange startReport(
      ClientState client, CompletableFuture<T> input, Function<T, Reply> reportBuilder) {
    if (!reportPermits.tryAcquire()) {
      return Exchange.ofReply(
          OverloadErrors.createError(
              MAX_PENDING_REPORT_COUNT + " reports are being computed; retry later"));
    }
    ConnectionLoop loop = client.context.loops().chooseBulkLoop(client.id);
    return Exchange.ofFutureReply(
        input
            .thenApplyAsync(
                value -> {
                  loop.addWork(1);
                  return reportBuilder.apply(value);
                },
                loop.getEventLoop())
            .exceptionally(failure -> Reply.error("ERR the report failed: " + failure))
            .whenComplete((_, _) -> reportPermits.release()));
  }
}
