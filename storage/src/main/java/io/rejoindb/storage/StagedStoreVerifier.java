package io.rejoindb.storage;

import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Verifies the files of a staged store one after another, while later files are still being copied.
 * One thread at a time calls it.
 */
final class StagedStoreVerifier implements AutoCloseable {
  private final StateStore.Factory stores;
  private final Disk disk;
  private final String directory;
  private final Executor executor;
  private final Set<String> verifiedNames = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasFailure = new AtomicBoolean();
  private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);
  private volatile boolean closed;

  StagedStoreVerifier(StateStore.Factory stores, Disk disk, String directory, Executor executor) {
    this.stores = stores;
    this.disk = disk;
    this.directory = directory;
    this.executor = executor;
  }

  /** Queues the verification of a file that no longer changes. */
  void submitFile(String name) {
    lastTask = lastTask.thenRunAsync(() -> verifyFile(name), executor);
  }

  /** Returns whether a file has failed verification since the last call. */
  boolean pollFailure() {
    return hasFailure.getAndSet(false);
  }

  /** Waits for the queued files, and then verifies the store and every file that has not passed. */
  AppliedState verifyStore() throws IOException {
    lastTask.join();
    return stores.verifyExcept(disk, directory, verifiedNames::contains);
  }

  /** Skips the queued files, and waits for the one that is being read. */
  @Override
  public void close() {
    closed = true;
    lastTask.join();
  }

  private void verifyFile(String name) {
    if (closed) {
      return;
    }
    try {
      stores.verifyFile(disk, Disk.join(directory, name));
      verifiedNames.add(name);
    } catch (IOException _) {
      // verifyStore reads the file again, and throws the failure if the store uses the file.
      hasFailure.set(true);
    }
  }
}
