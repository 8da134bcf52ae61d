package io.rejoindb.records.partition;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.RemoteRowChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sends operations to the owners of their slots, in batches, until each has a result. */
final class RowSender {
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int MAX_CLEANUP_BYTES = 4 << 20;
  private static final long CLEANUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A group that has executed no batch for this long is presumed to be down. */
  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final WriterHandle writer;
  private final PartitionPort port;
  private List<Call> unsentCalls = new ArrayList<>();
  private long cleanupBytes;

  /** When each group got the first batch after the last one that it has executed. */
  private final Map<GroupId, Long> unansweredNanosByGroup = new TreeMap<>();

  private record Call(
      RowOperation operation,
      BooleanSupplier isCancelled,
      Consumer<RowOperation.Result> callback) {}

  RowSender(WriterHandle writer, PartitionPort port) {
    this.writer = writer;
    this.port = port;
  }

  /** {@code callback} runs once, with {@code RETRY} only after {@code isCancelled} has held. */
  void sendOperation(
      RowOperation operation, BooleanSupplier isCancelled, Consumer<RowOperation.Result> callback) {
    if (unsentCalls.isEmpty()) {
      writer.execute(() -> {
        List<Call> calls = unsentCalls;
        unsentCalls = new ArrayList<>();
        sendCalls(calls, MIN_RETRY_DELAY_NANOS);
      });
    }
    unsentCalls.add(new Call(operation, isCancelled, callback));
  }

  /** Returns for how long the owner of {@code slot} has been silent, or 0 if not for long. */
  long measureSilenceNanos(int slot) {
    Long startNanos = unansweredNanosByGroup.get(port.findOwner(slot));
    long silenceNanos = startNanos == null ? 0 : writer.getNanos() - startNanos;
    return silenceNanos < MIN_SILENCE_NANOS ? 0 : silenceNanos;
  }

  /** Sends a check or a removal with bounded time and memory. The sweep finds what it misses. */
  void sendCleanup(RowOperation operation) {
    if (cleanupBytes < MAX_CLEANUP_BYTES) {
      int sizeBytes = RemoteRowChanges.estimateHeapBytes(operation.row());
      cleanupBytes += sizeBytes;
      sendOperation(operation, startCleanupTimeout(), _ -> cleanupBytes -= sizeBytes);
    }
  }

  /** Returns whether a check or removal that starts now should be given up. */
  BooleanSupplier startCleanupTimeout() {
    long startNanos = writer.getNanos();
    return () -> writer.getNanos() - startNanos > CLEANUP_TIMEOUT_NANOS;
  }

  /** Like {@link #sendOperation}, with one callback in a later task for all {@code operations}. */
  void sendOperations(
      List<RowOperation> operations,
      BooleanSupplier isCancelled,
      Consumer<List<RowOperation.Result>> callback) {
    List<RowOperation.Result> results = new ArrayList<>();
    if (operations.isEmpty()) {
      writer.execute(() -> callback.accept(results));
    }
    for (RowOperation operation : operations) {
      sendOperation(
          operation,
          isCancelled,
          result -> {
            results.add(result);
            if (results.size() == operations.size()) {
              callback.accept(results);
            }
          });
    }
  }

  private void sendCalls(List<Call> calls, long retryDelayNanos) {
    Map<GroupId, List<Call>> callsByGroup = new TreeMap<>();
    for (Call call : calls) {
      if (call.isCancelled.getAsBoolean()) {
        call.callback.accept(RowOperation.Result.RETRY);
      } else {
        callsByGroup
            .computeIfAbsent(port.findOwner(call.operation.getSlot()), _ -> new ArrayList<>())
            .add(call);
      }
    }

    callsByGroup.forEach((group, groupCalls) -> {
      for (int start = 0, end = 0; start < groupCalls.size(); start = end) {
        for (long bytes = 0; end < groupCalls.size() && bytes < MAX_BATCH_BYTES; end++) {
          bytes += RemoteRowChanges.estimateHeapBytes(groupCalls.get(end).operation.row());
        }
        sendBatch(group, groupCalls.subList(start, end), retryDelayNanos);
      }
    });
  }

  private void sendBatch(GroupId group, List<Call> calls, long retryDelayNanos) {
    unansweredNanosByGroup.putIfAbsent(group, writer.getNanos());
    port.sendRequest(
        group,
        new PartitionRequest.Execute(calls.stream().map(Call::operation).toList()),
        reply -> {
          if (reply instanceof PartitionReply.Executed) {
            unansweredNanosByGroup.remove(group);
          }
          handleReply(calls, reply, retryDelayNanos);
        });
  }

  private void handleReply(List<Call> calls, PartitionReply reply, long retryDelayNanos) {
    List<Call> failedCalls = new ArrayList<>();
    for (int index = 0; index < calls.size(); index++) {
      if (reply instanceof PartitionReply.Executed(var results)
          && results.get(index) != RowOperation.Result.RETRY) {
        calls.get(index).callback.accept(results.get(index));
      } else {
        failedCalls.add(calls.get(index));
      }
    }
    if (!failedCalls.isEmpty()) {
      writer.scheduleTask(
          retryDelayNanos,
          () -> sendCalls(failedCalls, Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS)));
    }
  }
}
