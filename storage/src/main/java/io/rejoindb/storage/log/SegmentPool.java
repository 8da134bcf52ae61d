package io.rejoindb.storage.log;

import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one spare segment ready: named, preallocated and durable in its directory, so that a
 * segment roll costs the log's writer no more than any other batch. Thread-safe.
 */
final class SegmentPool implements Closeable {
  private static final int MAX_RECYCLABLE_COUNT = 4;

  private final Disk disk;
  private final String directory;
  private final LogOptions options;
  private final RandomGenerator random;
  private final Deque<SegmentId> recyclable = new ConcurrentLinkedDeque<>();
  private final AtomicReference<@Nullable SegmentWriter> spare = new AtomicReference<>();
  private long nextNumber;

  SegmentPool(Disk disk, String directory, LogOptions options, long saltSeed, long nextNumber) {
    this.disk = disk;
    this.directory = directory;
    this.options = options;
    this.random = new SplittableRandom(saltSeed);
    this.nextNumber = nextNumber;
  }

  /** Takes over a file that no longer belongs to the log. It does no I/O. */
  void release(SegmentId id) {
    recyclable.add(id);
  }

  boolean hasSpare(long sizeBytes) {
    SegmentWriter writer = spare.get();
    return writer != null && writer.getSizeBytes() >= sizeBytes;
  }

  /** Returns the spare, preparing a small one first if there is none. */
  SegmentWriter takeSpare() throws IOException {
    SegmentWriter writer;
    while ((writer = spare.getAndSet(null)) == null) {
      prepareSpare(options.minSegmentBytes());
    }
    return writer;
  }

  /** Ensures that there is a spare of at least {@code sizeBytes}. */
  synchronized void prepareSpare(long sizeBytes) throws IOException {
    if (hasSpare(sizeBytes)) {
      return;
    }
    SegmentWriter shorter = spare.getAndSet(null);
    if (shorter == null) {
      createSpare(sizeBytes);
      return;
    }
    try {
      shorter.preallocate(sizeBytes);
    } finally {
      spare.set(shorter);
    }
  }

  private void createSpare(long sizeBytes) throws IOException {
    SegmentId id = new SegmentId(nextNumber++, random.nextLong());
    SegmentId recycled = recyclable.peek();
    if (recycled != null) {
      disk.rename(recycled.getPath(directory), id.getPath(directory));
      recyclable.remove(recycled);
    }
    SegmentWriter writer = new SegmentWriter(disk, directory, id, options, 0);
    try {
      disk.syncDirectory(directory);
      writer.preallocate(sizeBytes);
    } catch (IOException failure) {
      recyclable.addFirst(id);
      writer.close();
      throw failure;
    }
    spare.set(writer);
  }

  /** Deletes the released files beyond the few that are worth keeping for recycling. */
  void deleteSurplus() throws IOException {
    deleteReleasedBeyond(MAX_RECYCLABLE_COUNT);
  }

  /** Deletes the spare and every released file. */
  void deleteAll() throws IOException {
    try (SegmentWriter writer = spare.getAndSet(null)) {
      if (writer != null) {
        release(writer.getId());
      }
    }
    deleteReleasedBeyond(0);
  }

  /** Returns the space that {@link #deleteAll} would free. */
  synchronized long sumFileBytes() throws IOException {
    SegmentWriter writer = spare.get();
    long byteCount = writer == null ? 0 : writer.getSizeBytes();
    for (SegmentId id : recyclable) {
      try (DiskFile file = disk.open(id.getPath(directory), Disk.OpenMode.READ)) {
        byteCount += file.size();
      }
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    SegmentWriter writer = spare.getAndSet(null);
    if (writer != null) {
      writer.close();
    }
  }

  private void deleteReleasedBeyond(int retainedCount) throws IOException {
    SegmentId surplus;
    while ((surplus = pollSurplus(retainedCount)) != null) {
      disk.delete(surplus.getPath(directory));
    }
  }

  private synchronized @Nullable SegmentId pollSurplus(int retainedCount) {
    return recyclable.size() > retainedCount ? recyclable.poll() : null;
  }
}
