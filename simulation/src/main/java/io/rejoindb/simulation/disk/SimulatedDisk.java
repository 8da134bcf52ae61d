package io.rejoindb.simulation.disk;

import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's access to a {@link Device}. It can crash the process, or fail one of its syncs. */
public final class SimulatedDisk implements Disk {
  private final Device device;
  private final SeededRandom random;
  private final Runnable onModification;
  private long operationsUntilCrash = Long.MAX_VALUE;
  private boolean syncFailurePending;

  /** {@code onModification} runs before each change of a file's contents or of a name. */
  public SimulatedDisk(Device device, SeededRandom random, Runnable onModification) {
    this.device = device;
    this.random = random;
    this.onModification = onModification;
  }

  /** Lets {@code operationCount} more changes or syncs succeed. All later ones throw the crash. */
  public void crashAfter(int operationCount) {
    operationsUntilCrash = operationCount;
  }

  /** Makes the next file sync fail, having lost an arbitrary part of the file's unsynced data. */
  public void failNextSync() {
    syncFailurePending = true;
  }

  /** Cancels the effects of {@link #crashAfter} and {@link #failNextSync}. */
  public void cancelFaults() {
    operationsUntilCrash = Long.MAX_VALUE;
    syncFailurePending = false;
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return getDirectory(directory).listNames();
  }

  @Override
  public boolean isDirectory(String path) {
    return findInode(path) instanceof DirectoryInode;
  }

  @Override
  public DiskFile open(String path, OpenMode mode) throws IOException {
    boolean writable = mode == OpenMode.WRITE || mode == OpenMode.DIRECT_WRITE;
    Inode inode = findInode(path);
    if (inode == null && writable) {
      inode = new FileInode();
      createEntry(path, inode);
    }
    return switch (inode) {
      case FileInode file -> new OpenFile(path, file, writable);
      case DirectoryInode _ -> throw new FileSystemException(path, null, "is a directory");
      case null -> throw new NoSuchFileException(path);
    };
  }

  @Override
  public void createDirectory(String path) throws IOException {
    if (findInode(path) == null) {
      createEntry(path, new DirectoryInode());
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    if (!getParentPath(from).equals(getParentPath(to))) {
      throw new IllegalArgumentException("rename must stay in one directory: " + from + ", " + to);
    }
    Inode inode = findInode(from);
    if (inode == null) {
      throw new NoSuchFileException(from);
    }
    checkNotPopulated(to);
    beginModification();
    getDirectory(getParentPath(from)).changeEntry(getName(from), getName(to), inode);
  }

  @Override
  public void delete(String path) throws IOException {
    Inode inode = findInode(path);
    if (inode != null) {
      checkNotPopulated(path);
      beginModification();
      getDirectory(getParentPath(path)).changeEntry(getName(path), null, inode);
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    countOperation();
    getDirectory(directory).sync();
  }

  @Override
  public long getAvailableBytes() {
    return device.getAvailableBytes();
  }

  private void createEntry(String path, Inode inode) throws IOException {
    DirectoryInode parent = getDirectory(getParentPath(path));
    checkSpace(path);
    beginModification();
    parent.changeEntry(null, getName(path), inode);
  }

  private void checkNotPopulated(String path) throws DirectoryNotEmptyException {
    if (findInode(path) instanceof DirectoryInode directory && !directory.listNames().isEmpty()) {
      throw new DirectoryNotEmptyException(path);
    }
  }

  private void checkSpace(String path) throws DiskFullException {
    if (device.isFull()) {
      throw new DiskFullException(path);
    }
  }

  private void beginModification() {
    countOperation();
    onModification.run();
  }

  private void countOperation() {
    if (operationsUntilCrash == 0) {
      throw new SimulatedCrash();
    }
    operationsUntilCrash--;
  }

  private DirectoryInode getDirectory(String path) throws IOException {
    return switch (findInode(path)) {
      case DirectoryInode directory -> directory;
      case FileInode _ -> throw new NotDirectoryException(path);
      case null -> throw new NoSuchFileException(path);
    };
  }

  private @Nullable Inode findInode(String path) {
    if (path.isEmpty()) {
      return device.getRoot();
    }
    return findInode(getParentPath(path)) instanceof DirectoryInode parent
        ? parent.findEntry(getName(path))
        : null;
  }

  private static String getParentPath(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  private static String getName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private final class OpenFile implements DiskFile {
    private final String path;
    private final FileInode inode;
    private final boolean writable;
    private boolean closed;

    OpenFile(String path, FileInode inode, boolean writable) {
      this.path = path;
      this.inode = inode;
      this.writable = writable;
    }

    @Override
    public long size() {
      checkOpen();
      return inode.getLength();
    }

    @Override
    public void read(ByteBuffer destination, long offset) throws IOException {
      if (offset + destination.remaining() > size()) {
        throw new EOFException(path + " ends at " + size());
      }
      inode.read(destination, (int) offset);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      if (!writable) {
        throw new IllegalStateException(path + " is open read-only");
      }
      if (offset + source.remaining() > size()) {
        checkSpace(path);
      }
      beginModification();
      inode.write(source, Math.toIntExact(offset));
    }

    @Override
    public void truncate(long length) throws IOException {
      checkOpen();
      beginModification();
      inode.truncate(Math.toIntExact(length));
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      countOperation();
      if (syncFailurePending) {
        syncFailurePending = false;
        inode.losePower(random);
        throw new SimulatedSyncFailure(path);
      }
      inode.sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkOpen() {
      if (closed) {
        throw new IllegalStateException(path + " is closed");
      }
    }
  }
}
