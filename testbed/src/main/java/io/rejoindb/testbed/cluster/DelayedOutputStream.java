package io.rejoindb.testbed.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Forwards each write after a fixed delay. Writes overlap, as packets on a long link do. */
final class DelayedOutputStream extends OutputStream {
  private static final int MAX_PENDING_WRITE_COUNT = 1024;

  /** A write of no bytes ends the stream. */
  private record PendingWrite(long dueNanos, byte[] bytes) {}

  private final OutputStream target;
  private final Duration delay;
  private final BlockingQueue<PendingWrite> writes =
      new LinkedBlockingQueue<>(MAX_PENDING_WRITE_COUNT);
  private final Thread forwarder;
  private volatile @Nullable IOException failure;

  DelayedOutputStream(OutputStream target, Duration delay) {
    this.target = target;
    this.delay = delay;
    forwarder = Thread.startVirtualThread(this::forwardWrites);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (failure != null) {
      throw new IOException("an earlier write failed", failure);
    }
    if (length > 0) {
      enqueueWrite(Arrays.copyOfRange(bytes, offset, offset + length));
    }
  }

  /** Waits until every write has been forwarded. The target stays open. */
  @Override
  public void close() throws IOException {
    enqueueWrite(new byte[0]);
    try {
      forwarder.join();
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
  }

  private void enqueueWrite(byte[] bytes) throws InterruptedIOException {
    try {
      writes.put(new PendingWrite(System.nanoTime() + delay.toNanos(), bytes));
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
  }

  /** Keeps draining the queue after a failure, so that no writer blocks on it. */
  private void forwardWrites() {
    try {
      for (PendingWrite write = writes.take(); write.bytes.length > 0; write = writes.take()) {
        TimeUnit.NANOSECONDS.sleep(write.dueNanos - System.nanoTime());
        try {
          target.write(write.bytes);
        } catch (IOException e) {
          failure = e;
        }
      }
    } catch (InterruptedException _) {
      failure = new InterruptedIOException();
    }
  }
}
