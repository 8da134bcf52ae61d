package io.rejoindb.records.partition;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.records.execution.write.RowPermits;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.RemoteRowChanges;
import io.rejoindb.records.lookup.LookupRows;
import io.rejoindb.store.RowKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The permits of one serving session. Revoking one is always safe: its write requests it again. A
 * permit outlives a refused request, so that the retry finds it.
 */
final class PermitTable implements RowPermits {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Is also the lifetime while the table is full. */
  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long FULL_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A waiting request with at most this many rows passes those that wait for a full table. */
  private static final int MAX_SMALL_ROW_COUNT = 16;

  /** The others can fill the table to twice {@link RemoteRowChanges#MAX_REQUIRED_BYTES}. */
  private static final long MAX_BYTES_WITH_SMALL_REQUESTS =
      2L * RemoteRowChanges.MAX_REQUIRED_BYTES + (1 << 20);

  private final WriterHandle writer;
  private final RowSender sender;

  /** Oldest first. */
  private final SequencedMap<RowKey, Permit> permits = new LinkedHashMap<>();

  private long sizeBytes;
  private boolean isExpiryScheduled;

  private final class Permit implements PendingPermit {
    /** Of the record's slot. While another group owns that, it may remove the row. */
    final SlotEpoch slotEpoch;

    final long requestNanos = writer.getNanos();
    final List<Runnable> listeners = new ArrayList<>(1);
    long waitStartNanos = requestNanos;
    boolean isGranted;
    boolean isRevoked;

    Permit(SlotEpoch slotEpoch) {
      this.slotEpoch = slotEpoch;
    }

    @Override
    public long getWaitStartNanos() {
      return waitStartNanos;
    }

    @Override
    public void addListener(Runnable listener) {
      listeners.add(listener);
    }

    void notifyListeners() {
      listeners.forEach(writer::execute);
      listeners.clear();
    }
  }

  PermitTable(WriterHandle writer, RowSender sender) {
    this.writer = writer;
    this.sender = sender;
  }

  @Override
  public @Nullable PendingPermit requestPermits(List<RowKey> rows) {
    return requestPermits(
        rows,
        rows.size() <= MAX_SMALL_ROW_COUNT ? sizeBytes > MAX_BYTES_WITH_SMALL_REQUESTS : isFull());
  }

  @Override
  public void prefetchPermits(List<RowKey> rows) {
    var _ = requestPermits(rows, isFull());
  }

  /** Takes all of a request's rows or none, so that large requests cannot displace each other. */
  private @Nullable PendingPermit requestPermits(List<RowKey> rows, boolean wasFull) {
    Permit oldestPending = null;
    for (RowKey row : rows) {
      SlotEpoch slotEpoch =
          writer.getKeyspace().getOwnership().getEpoch(LookupRows.getRecordSlot(row));
      Permit permit = permits.get(row);
      if (permit == null || !permit.slotEpoch.equals(slotEpoch)) {
        if (wasFull) {
          Permit placeholder = new Permit(slotEpoch);
          writer.scheduleTask(FULL_POLL_INTERVAL_NANOS, placeholder::notifyListeners);
          return placeholder;
        }
        permit = requestPermit(row, slotEpoch);
      }
      if (!permit.isGranted
          && (oldestPending == null || permit.waitStartNanos - oldestPending.waitStartNanos < 0)) {
        oldestPending = permit;
      }
    }
    return oldestPending;
  }

  private boolean isFull() {
    return sizeBytes > RemoteRowChanges.MAX_REQUIRED_BYTES;
  }

  @Override
  public void recordChanges(RemoteRowChanges changes) {
    changes.getRequiredRows().forEach(this::revokePermit);
    changes.getObsoleteRows().forEach(row -> sender.sendCleanup(RowOperation.createCheck(row)));
  }

  void revokePermit(RowKey row) {
    Permit permit = permits.remove(row);
    if (permit != null) {
      sizeBytes -= RemoteRowChanges.estimateHeapBytes(row);
      permit.isRevoked = true;
      permit.notifyListeners();
    }
  }

  void revokeAllPermits() {
    List.copyOf(permits.keySet()).forEach(this::revokePermit);
  }

  private Permit requestPermit(RowKey row, SlotEpoch slotEpoch) {
    revokePermit(row);
    sizeBytes += RemoteRowChanges.estimateHeapBytes(row);
    Permit permit = new Permit(slotEpoch);
    permits.put(row, permit);
    scheduleExpiry();

    RowOperation put =
        new RowOperation(RowOperation.Kind.PUT, row, Stamps.getPutStamp(writer.getKeyspace()));
    permit.waitStartNanos -= sender.measureSilenceNanos(put.getSlot());
    sender.sendOperation(
        put,
        () -> permit.isRevoked,
        result -> {
          permit.isGranted = result == RowOperation.Result.DONE;
          permit.notifyListeners();
        });
    return permit;
  }

  /** No write has used the permit, so its row is probably stale. */
  private void evictOldestPermit() {
    RowKey row = permits.sequencedKeySet().getFirst();
    revokePermit(row);
    sender.sendCleanup(RowOperation.createCheck(row));
  }

  private void scheduleExpiry() {
    if (isExpiryScheduled || permits.isEmpty()) {
      return;
    }
    isExpiryScheduled = true;
    writer.scheduleTask(
        EXPIRY_INTERVAL_NANOS,
        () -> {
          while (!permits.isEmpty()
              && writer.getNanos() - permits.sequencedValues().getFirst().requestNanos
                  > (isFull() ? EXPIRY_INTERVAL_NANOS : LIFETIME_NANOS)) {
            evictOldestPermit();
          }
          isExpiryScheduled = false;
          scheduleExpiry();
        });
  }
}
