package io.rejoindb.storage.log;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.platform.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * A writable log. One thread appends; another may compact and prepare segments; any may read.
 *
 * <p>Nothing synced is ever overwritten while it belongs to the log. Replacing a suffix starts a
 * new segment whose layout ends the older ones early, in the same write as the new entries: the
 * replacement is atomic, and the replaced entries cannot reappear.
 */
public final class Log extends LogReader implements Closeable {
  /** A new segment is this fraction of the log, so a small log stays small on disk. */
  private static final int SEGMENT_GROWTH_DIVISOR = 4;

  /** An unflushed log of up to this many full segments is read at a restart, and needs no index. */
  private static final int MAX_UNINDEXED_SEGMENT_COUNT = 2;

  private final SegmentPool pool;
  private final NewestSegmentFile newestFile;
  private volatile SegmentWriter writer;
  private volatile long targetSpareBytes;
  private MembershipIndex memberships;

  private Log(
      Disk disk,
      String directory,
      LogOptions options,
      LogLayout layout,
      MembershipIndex memberships,
      SegmentPool pool,
      SegmentWriter writer,
      int nextMarkSlot) {
    super(disk, directory, options, layout);
    this.memberships = memberships;
    this.pool = pool;
    this.newestFile = new NewestSegmentFile(disk, directory, options, nextMarkSlot);
    this.writer = writer;
  }

  /**
   * Creates {@code directory} with an empty log that starts after {@code base}. The caller syncs
   * its parent.
   */
  public static Log create(
      Disk disk, String directory, LogOptions options, long saltSeed, LogPosition base)
      throws IOException {
    disk.createDirectory(directory);
    SegmentPool pool = new SegmentPool(disk, directory, options, saltSeed, 1);
    SegmentWriter first = pool.takeSpare();
    LogLayout empty = new LogLayout(LogRange.createEmpty(base), List.of());
    Log log =
        new Log(
            disk,
            directory,
            options,
            empty,
            new MembershipIndex(base.index().next(), List.of()),
            pool,
            first,
            0);
    log.startSegment(first, base.index().next(), List.of());
    disk.syncDirectory(directory);
    return log;
  }

  /**
   * Opens and syncs an existing log, dropping a torn tail or restoring it from its copy.
   *
   * @throws CorruptDataException if the newest segment is lost, or a completed append is damaged
   */
  public static Log open(Disk disk, String directory, LogOptions options, long saltSeed)
      throws IOException {
    LogTail tail = LogTail.scan(disk, directory, options);
    List<SegmentId> live = tail.layout().segments().stream().map(Segment::id).toList();
    SegmentPool pool =
        new SegmentPool(disk, directory, options, saltSeed, tail.files().getLast().number() + 1);
    // The former spare comes first, since an older file may need zeros to reach its size.
    tail.files().reversed().stream().filter(id -> !live.contains(id)).forEach(pool::release);
    BatchCopy copy = tail.usedCopy();
    SegmentWriter writer =
        new SegmentWriter(
            disk,
            directory,
            live.getLast(),
            options,
            copy == null ? tail.endOffset() : copy.offset());
    Log log =
        new Log(
            disk,
            directory,
            options,
            tail.layout(),
            tail.memberships(),
            pool,
            writer,
            tail.nextMarkSlot());
    try {
      if (copy != null) {
        writer.append(copy.bytes().duplicate(), null);
      }
      // The previous process may not have recorded this end durably.
      log.newestFile.syncMark(writer.getEnd());
      return log;
    } catch (IOException failure) {
      try (log) {
        throw failure;
      }
    }
  }

  /**
   * Durably appends consecutive {@code entries}, replacing any at or after the first one's index.
   *
   * @throws DiskFullException if nothing was appended for lack of space; the call may be repeated
   */
  public void append(List<LogEntry> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    LogIndex firstIndex = entries.getFirst().index();
    LogRange range = getRange();
    boolean replacesSuffix = range.lastIndex().isAtLeast(firstIndex);
    // Rejects a gap or a decreasing term before it can reach the disk.
    (replacesSuffix ? range.removeFrom(firstIndex) : range).append(entries);
    Batch batch = new Batch(null, entries);
    int batchBytes = writer.computeBatchBytes(batch);
    long offset = writer.getOffset();
    if (replacesSuffix || offset + batchBytes > writer.getSizeBytes()) {
      switchSegment(firstIndex, entries);
    } else {
      newestFile.appendBatch(writer, writer.encodeBatch(batch, batchBytes));
      batchOffsets.record(writer.getId(), entries, offset);
      publishEntries(entries);
    }
  }

  /** Atomically and durably empties the log. No other thread may use it meanwhile. */
  @Override
  public void restartAt(LogPosition base) throws IOException {
    compact(base.index(), 0); // On a full disk, the new segment reuses one of these files.
    List<Segment> replaced = layout.segments();
    super.restartAt(base);
    memberships = new MembershipIndex(base.index().next(), List.of());
    switchSegment(base.index().next(), List.of());
    releaseSegments(replaced);
  }

  /**
   * Drops the oldest segments that hold no entry after {@code lastIndex}, as long as the others
   * have at least {@code retainedBytes}. It does no I/O; {@link #prepareSegment} reuses the files.
   */
  public synchronized void compact(LogIndex lastIndex, long retainedBytes) {
    LogLayout current = layout;
    int segmentCount = current.countRemovableSegments(lastIndex, retainedBytes);
    layout = current.removeOldest(segmentCount);
    releaseSegments(current.segments().subList(0, segmentCount));
  }

  /** Returns the first index that {@link #compact} would retain. */
  public LogIndex computeFirstRetainedIndex(LogIndex lastIndex, long retainedBytes) {
    LogLayout current = layout;
    int segmentCount = current.countRemovableSegments(lastIndex, retainedBytes);
    return segmentCount == 0
        ? current.range().base().index().next()
        : current.segments().get(segmentCount).firstIndex();
  }

  /** Deletes the segments that hold no entry after {@code lastIndex}, and all unused files. */
  public void reclaimSpace(LogIndex lastIndex) throws IOException {
    compact(lastIndex, 0);
    pool.deleteAll();
  }

  /** Returns the space that {@link #reclaimSpace} would free, less that of the next spare. */
  public long computeReclaimableBytes(LogIndex lastIndex) throws IOException {
    long unusedBytes = pool.sumFileBytes();
    LogLayout current = layout;
    long retainedBytes = current.sumSegmentBytes(current.countRemovableSegments(lastIndex, 0));
    return Math.max(
        0,
        unusedBytes
            + current.sumSegmentBytes(0)
            - retainedBytes
            - computeSpareBytes(retainedBytes));
  }

  /**
   * Returns the membership entries from {@code firstIndex} on. It reads only the entries that
   * neither {@link #open} nor {@link #saveMemberships} has covered.
   */
  public synchronized List<MembershipEntry> loadMemberships(LogIndex firstIndex)
      throws IOException {
    if (memberships.firstIndex().isAfter(firstIndex)) {
      MembershipIndex older = new MembershipIndex(firstIndex, List.of());
      LogIndex scanIndex = firstIndex;
      SavedMemberships saved = SavedMemberships.readFile(disk, directory);
      if (saved != null && saved.covers(layout, firstIndex)) {
        older = saved.index().removeBefore(firstIndex);
        scanIndex = firstIndex.max(saved.nextSegment().firstIndex());
      }
      memberships =
          older
              .append(scanMemberships(scanIndex, memberships.firstIndex().previous()))
              .append(memberships.entries());
    }
    return memberships.removeBefore(firstIndex).entries();
  }

  /** Saves the membership entries from {@code firstIndex} on, if that part of the log is long. */
  public void saveMemberships(LogIndex firstIndex) throws IOException {
    SavedMemberships saved;
    synchronized (this) {
      memberships = memberships.removeBefore(firstIndex);
      Segment newest = layout.segments().getLast();
      saved = new SavedMemberships(memberships.removeFrom(newest.firstIndex()), newest);
    }
    if (getSizeBytesFrom(firstIndex)
        > (long) MAX_UNINDEXED_SEGMENT_COUNT * options.maxSegmentBytes()) {
      saved.writeFile(disk, directory);
    }
  }

  /** Returns whether the next segment is as far prepared as {@link #prepareSegment} would get. */
  public boolean hasSpareSegment() {
    return pool.hasSpare(computeDueSpareBytes());
  }

  /** Prepares the next segment, and deletes the files that are not worth recycling. */
  public void prepareSegment() throws IOException {
    pool.deleteSurplus();
    targetSpareBytes = computeSpareBytes(layout.sumSegmentBytes(0));
    pool.prepareSpare(computeDueSpareBytes());
  }

  /** Keeps {@link #close} from writing, so that data which is set aside stays as it was found. */
  public void omitFinalMark() {
    newestFile.omitFinalMark();
  }

  @Override
  public void close() throws IOException {
    closed = true;
    try (pool;
        newestFile) {
      writer.close();
    }
  }

  private long computeSpareBytes(long logBytes) {
    long targetBytes = Long.highestOneBit(logBytes / SEGMENT_GROWTH_DIVISOR);
    return options.alignToBlock(
        Math.clamp(targetBytes, options.minSegmentBytes(), options.maxSegmentBytes()));
  }

  /**
   * A spare grows in steps of the smallest segment, and has its size once the current segment is
   * half full. All members of a group roll together, and their zeros would delay each other's
   * syncs.
   */
  private long computeDueSpareBytes() {
    SegmentWriter current = writer;
    long targetBytes = targetSpareBytes;
    long dueBytes = 2 * current.getOffset() * targetBytes / Math.max(1, current.getSizeBytes());
    long stepBytes = options.minSegmentBytes();
    return Math.min(targetBytes, (dueBytes / stepBytes + 1) * stepBytes);
  }

  private void switchSegment(LogIndex firstIndex, List<LogEntry> entries) throws IOException {
    SegmentWriter previous = writer;
    startSegment(pool.takeSpare().withBufferOf(previous), firstIndex, entries);
    previous.close();
  }

  private void startSegment(SegmentWriter next, LogIndex firstIndex, List<LogEntry> entries)
      throws IOException {
    LogLayout snapshot = layout;
    Segment provisional = new Segment(next.getId(), firstIndex, 0);
    int batchBytes = next.computeBatchBytes(new Batch(snapshot.startSegment(provisional), entries));
    try {
      if (batchBytes > next.getSizeBytes()) {
        next.preallocate(batchBytes);
      }
      Segment segment = new Segment(next.getId(), firstIndex, next.getSizeBytes());
      next.append(
          next.encodeBatch(new Batch(snapshot.startSegment(segment), entries), batchBytes), null);
      writer = next;
      publishSegment(segment, entries);
    } catch (IOException failure) {
      pool.release(next.getId());
      next.close();
      throw failure;
    }
    newestFile.syncMark(next.getEnd());
  }

  private synchronized void publishEntries(List<LogEntry> entries) {
    LogLayout current = layout;
    layout = current.append(entries);
    memberships = memberships.append(entries);
  }

  private synchronized void publishSegment(Segment segment, List<LogEntry> entries) {
    LogLayout current = layout;
    LogLayout updated = current.startSegment(segment).append(entries);
    layout = updated;
    memberships = memberships.removeFrom(segment.firstIndex()).append(entries);
    releaseSegments(
        current.segments().subList(updated.segments().size() - 1, current.segments().size()));
  }

  /** Follows the publication of a layout without {@code segments}, which readers rely on. */
  private void releaseSegments(List<Segment> segments) {
    for (Segment segment : segments) {
      batchOffsets.remove(segment.id());
      pool.release(segment.id());
    }
  }
}
