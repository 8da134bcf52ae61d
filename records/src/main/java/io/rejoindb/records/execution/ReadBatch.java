package io.rejoindb.records.execution;

import io.rejoindb.records.execution.read.ReadTurn;
import io.rejoindb.records.execution.session.MeteredRows;
import io.rejoindb.records.execution.session.WorkLimitException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.OwnershipCache;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.UnloggedExpiryException;
import io.rejoindb.records.request.Request;
import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.RowKey;
import java.util.ArrayList;
import java.util.List;

/** Reads of one connection that share a leadership confirmation. They take effect in order. */
final class ReadBatch extends RequestBatch {
  /** After this much work, the loop attends to its other connections. */
  private static final long TURN_WORK_BYTES = 1 << 20;

  private static final int PREFETCH_COUNT = 16;
  private static final int MIN_PREFETCH_COUNT = 4;

  enum State {
    /** Waits for the read barrier, or for a log entry that advances the clock. */
    WAITING,
    READY,
    /** Workers are executing its remaining requests. */
    ON_WORKER,
    /** The session ended, or the store failed. */
    REJECTED,
    OVERLOADED
  }

  State state = State.WAITING;
  boolean hasBeenOnWorker;
  ReadTime time;

  private int completedCount;

  ReadBatch(ReadTime time) {
    this.time = time;
  }

  static boolean isTurnOver(MeteredRows rows) {
    return rows.getWorkBytes() >= TURN_WORK_BYTES;
  }

  /** Executes requests from {@code cachedRows} until the turn is over, without blocking. */
  ReadTurn executeOnLoop(
      MeteredRows cachedRows, OwnershipCache ownershipCache, long maxRequestWorkBytes) {
    int index = completedCount;
    ReadTurn.NextStep nextStep = ReadTurn.NextStep.LOOP;
    KeyspaceReader keyspace = new KeyspaceReader(cachedRows, time, ownershipCache);
    List<RowKey> keys = List.of();
    try {
      for (; index < requests.size() && !isTurnOver(cachedRows); index++) {
        int prefetchIndex = (index - completedCount) % PREFETCH_COUNT;
        if (prefetchIndex == 0) {
          keys = prefetchRecords(cachedRows, index);
        }
        // After a request without a key, the expected key is another request's, and is not used.
        keyspace.setExpectedRecordKey(prefetchIndex < keys.size() ? keys.get(prefetchIndex) : null);
        cachedRows.limitWork(maxRequestWorkBytes);
        requests.get(index).execute(keyspace);
      }
    } catch (CacheMissException | WorkLimitException _) {
      nextStep = ReadTurn.NextStep.SHORT_WORKER;
    } catch (UnloggedExpiryException _) {
      nextStep = ReadTurn.NextStep.CLOCK_ENTRY;
    }
    return new ReadTurn(index - completedCount, nextStep);
  }

  /** Releases the replies of the next {@code count} requests. */
  void completeRequests(int count) {
    for (int endIndex = completedCount + count; completedCount < endIndex; completedCount++) {
      requests.get(completedCount).complete(Request.Outcome.REPLIED);
    }
  }

  /** Returns the requests that are not complete. */
  List<Request> getRemainingRequests() {
    return requests.subList(completedCount, requests.size());
  }

  boolean isFinished() {
    return completedCount == requests.size();
  }

  /** Moves the remaining requests on {@code slot} to {@code target}. */
  void moveRemainingRequests(int slot, List<Request> target) {
    moveRequests(slot, completedCount, target);
  }

  /** Returns the keys of the prefetched records. */
  private List<RowKey> prefetchRecords(MeteredRows cachedRows, int startIndex) {
    int count = Math.min(PREFETCH_COUNT, requests.size() - startIndex);
    if (count < MIN_PREFETCH_COUNT) {
      return List.of();
    }
    List<RowKey> keys = new ArrayList<>(count);
    for (int index = startIndex; index < startIndex + count; index++) {
      RowKey key = requests.get(index).findFirstRecordKey();
      if (key != null) {
        keys.add(key);
      }
    }
    cachedRows.prefetchRows(keys);
    return keys;
  }
}
