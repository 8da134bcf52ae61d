package io.rejoindb.records.partition;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RemoteRowChanges;
import io.rejoindb.records.lookup.LookupRows;
import io.rejoindb.records.partition.RowOperation.Result;
import io.rejoindb.store.RowKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Executes the {@link RowOperation}s that arrive at a leader, in log order. */
final class OperationRunner {
  private static final int MAX_PENDING_BYTES = 8 << 20;

  private final WriterHandle writer;
  private final RowSender sender;
  private final PermitTable permits;
  private long pendingBytes;

  OperationRunner(WriterHandle writer, RowSender sender, PermitTable permits) {
    this.writer = writer;
    this.sender = sender;
    this.permits = permits;
  }

  void executeOperations(List<RowOperation> operations, Consumer<PartitionReply> callback) {
    if (pendingBytes > MAX_PENDING_BYTES) {
      callback.accept(new PartitionReply.Unavailable());
      return;
    }
    long sizeBytes =
        operations.stream().mapToLong(each -> RemoteRowChanges.estimateHeapBytes(each.row())).sum();
    pendingBytes += sizeBytes;

    Result[] results = new Result[operations.size()];
    WriterHandle.TaskQueue queue = writer.openQueue();
    queue.addPrefetchedTasks(
        IntStream.range(0, results.length)
            .<Consumer<KeyspaceWriter>>mapToObj(index ->
                keyspace -> {
                  Result result = executeOperation(keyspace, operations.get(index));
                  if (!keyspace.isDryRun()) {
                    results[index] = result;
                  }
                })
            .toList());

    Runnable reply =
        () -> {
          pendingBytes -= sizeBytes;
          callback.accept(new PartitionReply.Executed(List.of(results)));
        };
    boolean needsCommit =
        operations.stream().anyMatch(operation -> operation.kind() != RowOperation.Kind.CHECK);
    queue.addTask(_ -> {
      if (needsCommit) {
        writer.addCommitAction(_ -> reply.run());
      } else {
        writer.execute(reply);
      }
    });
  }

  private Result executeOperation(KeyspaceWriter keyspace, RowOperation operation) {
    SlotOwnership ownership = keyspace.getOwnership();
    if (ownership.needsConfirmation() || !ownership.servesSlot(operation.getSlot())) {
      return Result.RETRY;
    }
    return switch (operation.kind()) {
      case PUT -> putRow(keyspace, operation.row(), operation.stamp());
      case REMOVE -> removeRow(keyspace, operation.row(), operation.stamp());
      case CHECK -> checkRow(keyspace, operation.row());
    };
  }

  private Result putRow(KeyspaceWriter keyspace, RowKey row, long stamp) {
    if (readStamp(keyspace, row) >= stamp) {
      return Result.DONE;
    }
    if (keyspace.isDryRun() || writer.isShortOfSpace()) {
      return Result.RETRY;
    }
    keyspace.putRow(row, ByteBuffer.allocate(Long.BYTES).putLong(stamp).array());
    return Result.DONE;
  }

  private static Result removeRow(KeyspaceWriter keyspace, RowKey row, long stamp) {
    if (readStamp(keyspace, row) <= stamp) {
      keyspace.deleteRow(row);
    }
    return Result.DONE;
  }

  /** After a stale result, a write that needs the row must put it again, with a higher stamp. */
  private Result checkRow(KeyspaceWriter keyspace, RowKey row) {
    if (LookupRows.isRowNeeded(keyspace, row) || keyspace.isDryRun()) {
      return Result.DONE;
    }
    permits.revokePermit(row);
    RowOperation removal =
        new RowOperation(RowOperation.Kind.REMOVE, row, Stamps.allocateRemovalStamp(keyspace));
    writer.addCommitAction(_ -> sender.sendCleanup(removal));
    return Result.STALE;
  }

  /** Returns 0 for a missing row. */
  private static long readStamp(KeyspaceWriter keyspace, RowKey row) {
    byte[] value = keyspace.getRows().getValue(row);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }
}
