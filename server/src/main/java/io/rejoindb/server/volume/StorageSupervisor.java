package io.rejoindb.server.volume;

import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.DiskFullException;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs volume operations: retries them on a full disk, and stops everything after a failure. */
final class StorageSupervisor {
  static final Duration DISK_FULL_RETRY_INTERVAL = Duration.ofMillis(200);

  /** A blocking operation on a volume. */
  interface Operation {
    void run() throws IOException;
  }

  private final Executor coreExecutor;
  private final StorageListener listener;
  private final AtomicBoolean stopped = new AtomicBoolean();
  private volatile CompletableFuture<Void> pendingCompletion = new CompletableFuture<>();
  private int waitingOperationCount;
  private FetchResult.@Nullable NoSpace imageShortage;
  private @Nullable String reportedReason;

  StorageSupervisor(Executor coreExecutor, StorageListener listener) {
    this.coreExecutor = coreExecutor;
    this.listener = listener;
  }

  boolean isStopped() {
    return stopped.get();
  }

  /** Prevents any further operation and callback. */
  void stop() {
    stopped.set(true);
    pendingCompletion.cancel(false);
  }

  /**
   * Returns a future for one thread to wait for another's operation. It is cancelled when the
   * storage stops, since the operation may then never run. One is pending at a time.
   */
  CompletableFuture<Void> createCompletion() {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    pendingCompletion = completion;
    return completion;
  }

  /** Runs {@code callback} on the core's executor, unless the storage has stopped by then. */
  void deliver(Runnable callback) {
    deliver(coreExecutor, callback);
  }

  void deliver(Executor executor, Runnable callback) {
    if (!isStopped()) {
      executor.execute(() -> {
        if (!isStopped()) {
          callback.run();
        }
      });
    }
  }

  /** Runs {@code operation} unless the storage has stopped. Any failure stops it. */
  void run(Operation operation) {
    try {
      if (!isStopped()) {
        operation.run();
      }
    } catch (IOException | RuntimeException | Error failure) {
      fail(failure);
    }
  }

  /** Repeats {@code operation} while the disk is full, calling {@code reclaimSpace} in between. */
  void retryWhileDiskFull(Operation operation, Runnable reclaimSpace) throws IOException {
    boolean waiting = false;
    while (true) {
      try {
        operation.run();
        break;
      } catch (DiskFullException full) {
        if (isStopped()) {
          throw full;
        }
        if (!waiting) {
          waiting = true;
          changeWaitingCount(1);
        }
        reclaimSpace.run();
        LockSupport.parkNanos(DISK_FULL_RETRY_INTERVAL.toNanos());
      }
    }
    if (waiting) {
      changeWaitingCount(-1);
    }
  }

  /** Waits one retry interval for an operation that repeats itself; false once it must give up. */
  boolean waitForSpace() {
    changeWaitingCount(1);
    LockSupport.parkNanos(DISK_FULL_RETRY_INTERVAL.toNanos());
    changeWaitingCount(-1);
    return !isStopped();
  }

  /** Stops the storage, and reports the first failure. The core may not have started yet. */
  void fail(Throwable failure) {
    if (stopped.compareAndSet(false, true)) {
      pendingCompletion.cancel(false);
      if (failure instanceof CorruptDataException corruption) {
        listener.onCorruption(corruption);
      } else {
        listener.onFailure(failure);
      }
    }
  }

  /** Reports that an image does not fit or, with null, that none waits for space any longer. */
  synchronized void setImageShortage(FetchResult.@Nullable NoSpace shortage) {
    imageShortage = shortage;
    reportDiskFull();
  }

  private synchronized void changeWaitingCount(int change) {
    waitingOperationCount += change;
    reportDiskFull();
  }

  private void reportDiskFull() {
    String reason = findDiskFullReason();
    if (!Objects.equals(reason, reportedReason)) {
      reportedReason = reason;
      deliver(() -> listener.onDiskFullChanged(reason));
    }
  }

  private @Nullable String findDiskFullReason() {
    if (imageShortage != null) {
      return imageShortage.describeShortage();
    }
    return waitingOperationCount > 0 ? "a write waits for free space" : null;
  }
}
