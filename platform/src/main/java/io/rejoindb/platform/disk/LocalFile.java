package io.rejoindb.platform.disk;

import static io.rejoindb.platform.disk.LocalDisk.BLOCK_SIZE;
import static io.rejoindb.platform.disk.SystemCall.O_CREAT;
import static io.rejoindb.platform.disk.SystemCall.O_DIRECT;
import static io.rejoindb.platform.disk.SystemCall.O_RDONLY;
import static io.rejoindb.platform.disk.SystemCall.O_RDWR;

import io.rejoindb.platform.disk.Disk.OpenMode;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A file of a {@link LocalDisk}. Data passes through an aligned buffer of the calling thread,
 * except for a read into one that is aligned itself.
 */
final class LocalFile implements DiskFile {
  private static final int MAX_TRANSFER_BYTES = 1 << 20;
  private static final int SEEK_END = 2;
  private static final int START_AND_AWAIT_WRITEBACK = 7;
  private static final int STATFS_BYTES = 256;

  /**
   * The {@code f_type} of ext4, XFS and tmpfs. They overwrite a block in place, and every fdatasync
   * flushes their device's whole cache (ext4_sync_file and xfs_file_fsync in Linux).
   */
  private static final Set<Long> SHARED_FLUSH_FILE_SYSTEMS =
      Set.of(0xEF53L, 0x58465342L, 0x01021994L);

  private static final int CLOSED = -1;
  private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

  private final String name;

  /** A call holds the read lock, so that its descriptor is not closed and reused meanwhile. */
  private final StampedLock descriptorLock = new StampedLock();

  private int descriptor;
  private @Nullable Boolean sharesFlush;

  private LocalFile(int descriptor, String name) {
    this.descriptor = descriptor;
    this.name = name;
  }

  static LocalFile open(Path path, String name, OpenMode mode) throws IOException {
    int flags =
        switch (mode) {
          case READ, DIRECT_READ -> O_RDONLY;
          case WRITE, DIRECT_WRITE -> O_RDWR | O_CREAT;
        };
    boolean direct = mode == OpenMode.DIRECT_READ || mode == OpenMode.DIRECT_WRITE;
    int result = SystemCall.openPath(path, direct ? flags | O_DIRECT : flags);
    // Some file systems (tmpfs before Linux 6.6) reject O_DIRECT.
    if (direct && result == -SystemCall.EINVAL) {
      result = SystemCall.openPath(path, flags);
    }
    return new LocalFile((int) SystemCall.checkResult(result, name), name);
  }

  static boolean allowsDirectReads(Path path) {
    int result = SystemCall.openPath(path, O_RDONLY | O_DIRECT);
    return result >= 0 && SystemCall.CLOSE.call(result, 0) == 0;
  }

  @Override
  public long size() throws IOException {
    return callOnDescriptor(SystemCall.LSEEK, 0, SEEK_END, 0);
  }

  @Override
  public void read(ByteBuffer destination, long offset) throws IOException {
    if (destination.isDirect()
        && destination.alignmentOffset(destination.position(), BLOCK_SIZE) == 0) {
      readAligned(destination, offset);
    }
    while (destination.hasRemaining()) {
      ByteBuffer transfer = getTransferBuffer(destination.remaining());
      readAligned(transfer, offset);
      offset += transfer.position();
      destination.put(transfer.flip());
    }
  }

  private void readAligned(ByteBuffer destination, long offset) throws IOException {
    long endOffset = offset + destination.remaining();
    // A read also returns early at a signal, or before a bad sector, whose error the next one
    // reports.
    while (destination.hasRemaining()) {
      int requestedBytes = destination.remaining();
      transferBytes(SystemCall.PREAD64, destination, endOffset - requestedBytes);
      // With O_DIRECT, another read at the unaligned end of the file would fail with EINVAL.
      if (destination.hasRemaining()
          && (destination.remaining() == requestedBytes
              || endOffset - destination.remaining() >= size())) {
        throw new EOFException(name + " ends before offset " + endOffset);
      }
    }
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    while (source.hasRemaining()) {
      ByteBuffer transfer = getTransferBuffer(source.remaining());
      transfer.put(0, source, source.position(), transfer.limit());
      transferBytes(SystemCall.PWRITE64, transfer, offset);
      source.position(source.position() + transfer.position());
      offset += transfer.position();
    }
  }

  @Override
  public void truncate(long length) throws IOException {
    callOnDescriptor(SystemCall.FTRUNCATE, length, 0, 0);
  }

  @Override
  public void sync() throws IOException {
    callSync(SystemCall.FDATASYNC, 0);
  }

  @Override
  public void syncWith(DiskFile other) throws IOException {
    if (other instanceof LocalFile local && local.sharesFlush()) {
      // There is nothing to wait for, unless the file system has ignored O_DIRECT.
      local.callSync(SystemCall.SYNC_FILE_RANGE, START_AND_AWAIT_WRITEBACK);
    } else {
      other.sync();
    }
    sync();
  }

  private boolean sharesFlush() throws IOException {
    Boolean known = sharesFlush;
    if (known == null) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment status = arena.allocate(STATFS_BYTES, Long.BYTES);
        callOnDescriptor(SystemCall.FSTATFS, status.address(), 0, 0);
        known = SHARED_FLUSH_FILE_SYSTEMS.contains(status.get(ValueLayout.JAVA_LONG, 0));
      }
      sharesFlush = known;
    }
    return known;
  }

  /** Calls {@code function} for the whole file. */
  private void callSync(SystemCall function, int flags) throws IOException {
    try {
      callOnDescriptor(function, 0, 0, flags);
    } catch (DiskFullException full) {
      throw new IOException("the sync of " + name + " failed for lack of space", full);
    }
  }

  @Override
  public void close() throws IOException {
    long stamp = descriptorLock.writeLock();
    int closingDescriptor = descriptor;
    descriptor = CLOSED;
    descriptorLock.unlockWrite(stamp);
    if (closingDescriptor != CLOSED) {
      SystemCall.checkResult(SystemCall.CLOSE.call(closingDescriptor, 0), name);
    }
  }

  /** Reads or writes the direct {@code buffer} once, and advances its position. */
  private void transferBytes(SystemCall function, ByteBuffer buffer, long offset)
      throws IOException {
    try {
      long address = MemorySegment.ofBuffer(buffer).address();
      long byteCount = callOnDescriptor(function, address, buffer.remaining(), offset);
      buffer.position(buffer.position() + (int) byteCount);
    } finally {
      Reference.reachabilityFence(buffer);
    }
  }

  private long callOnDescriptor(SystemCall function, long second, long third, long fourth)
      throws IOException {
    long stamp = descriptorLock.readLock();
    try {
      if (descriptor == CLOSED) {
        throw new ClosedChannelException();
      }
      long result = function.call(descriptor, second, third, fourth);
      boolean isFailedRead = result < 0 && function == SystemCall.PREAD64;
      return SystemCall.checkResult(result, isFailedRead ? ReadErrors.OPERATION_TEXT + name : name);
    } finally {
      descriptorLock.unlockRead(stamp);
    }
  }

  private static ByteBuffer getTransferBuffer(int requestedBytes) {
    int byteCount = Math.min(requestedBytes, MAX_TRANSFER_BYTES);
    ByteBuffer buffer = TRANSFER_BUFFER.get();
    if (buffer.capacity() < byteCount) {
      int capacity = Math.max(4 * BLOCK_SIZE, Integer.highestOneBit(byteCount - 1) * 2);
      buffer = ByteBuffer.allocateDirect(capacity + BLOCK_SIZE).alignedSlice(BLOCK_SIZE);
      TRANSFER_BUFFER.set(buffer);
    }
    return buffer.clear().limit(byteCount);
  }
}
