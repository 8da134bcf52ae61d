package io.rejoindb.server.volume;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * A thread that handles, as one batch, everything that was submitted while it handled the previous
 * batch. The core's flow control bounds the queue. The thread is never interrupted, since that
 * would close the file channel that it uses.
 */
final class BatchWorker<T> implements AutoCloseable {
  private final Queue<T> queue = new ConcurrentLinkedQueue<>();
  private final Consumer<List<T>> handler;
  private final Thread thread;
  private final CompletableFuture<Void> exited = new CompletableFuture<>();
  private volatile boolean closed;

  BatchWorker(String threadName, Consumer<List<T>> handler) {
    this.handler = handler;
    this.thread = Thread.ofPlatform().name(threadName).daemon().start(this::handleBatches);
  }

  void submit(T item) {
    queue.add(item);
    LockSupport.unpark(thread);
  }

  /** Waits until everything submitted has been handled. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    exited.join();
  }

  private void handleBatches() {
    try {
      List<T> batch = new ArrayList<>();
      while (!closed || !queue.isEmpty()) {
        for (T item = queue.poll(); item != null; item = queue.poll()) {
          batch.add(item);
        }
        if (!batch.isEmpty()) {
          handler.accept(batch);
          batch.clear();
        } else if (!closed) {
          LockSupport.park(this);
        }
      }
    } finally {
      exited.complete(null);
    }
  }
}
