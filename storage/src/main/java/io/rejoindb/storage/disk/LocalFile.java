package io.rejoindb.storage.disk;

import static io.rejoindb.storage.disk.LocalDisk.BLOCK_SIZE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rejoindb.storage.disk.Disk.OpenMode;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * A file of a {@link LocalDisk}. Data passes through an aligned buffer of the calling thread,
 * except for a read into one that is aligned itself.
 */
final class LocalFile implements DiskFile {
  private static final int MAX_TRANSFER_BYTES = 1 << 20;
  private static final OpenOption DIRECT = findDirectOption();
  private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

  private final FileChannel channel;
  private final String name;

  private LocalFile(FileChannel channel, String name) {
    this.channel = channel;
    this.name = name;
  }

  static LocalFile open(Path path, String name, OpenMode mode) throws IOException {
    Set<OpenOption> options =
        switch (mode) {
          case READ, DIRECT_READ -> Set.of(READ);
          case WRITE, DIRECT_WRITE -> Set.of(READ, WRITE, CREATE);
        };
    boolean direct = mode == OpenMode.DIRECT_READ || mode == OpenMode.DIRECT_WRITE;
    try {
      return new LocalFile(
          direct ? openDirect(path, options) : FileChannel.open(path, options), name);
    } catch (IOException failure) {
      throw translateFailure(failure, name);
    }
  }

  private static FileChannel openDirect(Path path, Set<OpenOption> options) throws IOException {
    Set<OpenOption> directOptions = new HashSet<>(options);
    directOptions.add(DIRECT);
    try {
      return FileChannel.open(path, directOptions);
    } catch (IOException | UnsupportedOperationException unsupported) {
      // Some file systems (tmpfs before Linux 6.6) reject O_DIRECT. Any other failure recurs here.
      return FileChannel.open(path, options);
    }
  }

  static boolean allowsDirectReads(Path path) {
    try (FileChannel _ = FileChannel.open(path, READ, DIRECT)) {
      return true;
    } catch (IOException | UnsupportedOperationException unsupported) {
      return false;
    }
  }

  /** O_DIRECT is exported by jdk.unsupported; a direct reference is an unsuppressible warning. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException missing) {
      throw new LinkageError("the JDK has no ExtendedOpenOption.DIRECT", missing);
    }
  }

  /** The JDK reports errno only as text, so a full disk is recognized by its strerror message. */
  static IOException translateFailure(IOException failure, String name) {
    String message = String.valueOf(failure.getMessage());
    return message.contains("No space left on device") || message.contains("quota exceeded")
        ? new DiskFullException(name)
        : failure;
  }

  @Override
  public long size() throws IOException {
    return channel.size();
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
    channel.read(destination, offset);
    // A regular file returns fewer bytes than requested only at its end.
    if (destination.hasRemaining()) {
      throw new EOFException(name + " ends before offset " + endOffset);
    }
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    try {
      while (source.hasRemaining()) {
        ByteBuffer transfer = getTransferBuffer(source.remaining());
        transfer.put(0, source, source.position(), transfer.limit());
        int writtenBytes = channel.write(transfer, offset);
        source.position(source.position() + writtenBytes);
        offset += writtenBytes;
      }
    } catch (IOException failure) {
      throw translateFailure(failure, name);
    }
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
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
