package io.rejoindb.store.rocks;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Detects a call into RocksDB that does not return. Readers use neither a lock nor the clock. */
final class ReadWatchdog {
  /** The reads of one thread. */
  static final class Reader {
    private final Thread thread = Thread.currentThread();

    /** Odd during a read. */
    private final AtomicLong sequence = new AtomicLong();

    private long sampledSequence;
    private long sampleNanos;

    void endRead() {
      advanceSequence();
    }

    private void advanceSequence() {
      sequence.setOpaque(sequence.getPlain() + 1);
    }
  }

  private final Set<Reader> readers = ConcurrentHashMap.newKeySet();
  private final ThreadLocal<Reader> currentReader = ThreadLocal.withInitial(this::createReader);

  /** Starts a read of bounded work on this thread. Reads must not be nested. */
  Reader beginRead() {
    Reader reader = currentReader.get();
    reader.advanceSequence();
    return reader;
  }

  /** Returns the time since an earlier call first saw the oldest pending read, or 0. */
  synchronized long measureBlockedNanos(long nowNanos) {
    long maxBlockedNanos = 0;
    for (Reader reader : readers) {
      long sequence = reader.sequence.getOpaque();
      if (sequence != reader.sampledSequence) {
        reader.sampledSequence = sequence;
        reader.sampleNanos = nowNanos;
      } else if (sequence % 2 == 1) {
        maxBlockedNanos = Math.max(maxBlockedNanos, nowNanos - reader.sampleNanos);
      }
    }
    return maxBlockedNanos;
  }

  private Reader createReader() {
    readers.removeIf(reader -> !reader.thread.isAlive());
    Reader reader = new Reader();
    readers.add(reader);
    return reader;
  }
}
