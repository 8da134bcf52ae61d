package io.rejoindb.simulation.disk;

import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The medium of one volume with its page cache. It outlives the processes that mount it. */
public final class Device {
  private final DirectoryInode root;
  private boolean full;
  private boolean bitFlipped;
  private long storeCapacityBytes = Long.MAX_VALUE;

  /** Creates an empty device. */
  public Device() {
    this(new DirectoryInode());
  }

  private Device(DirectoryInode root) {
    this.root = root;
  }

  DirectoryInode getRoot() {
    return root;
  }

  /** Returns an atomic copy, in which the same changes are still unsynced. */
  public Device copy() {
    Device copy = new Device(root.copy(new IdentityHashMap<>()));
    copy.bitFlipped = bitFlipped;
    return copy;
  }

  /** Drops or tears unsynced data and directory entries, and returns whether any were lost. */
  public boolean losePower(SeededRandom random) {
    return root.losePower(random);
  }

  /** Flips one bit of one file, and returns its path; empty if no file has contents. */
  public Optional<String> flipBit(SeededRandom random) {
    TreeMap<String, FileInode> files = new TreeMap<>();
    root.collectFiles("", files);
    if (files.isEmpty()) {
      return Optional.empty();
    }
    var file = random.drawElement(List.copyOf(files.entrySet()));
    file.getValue().flipBit(random);
    bitFlipped = true;
    return Optional.of(file.getKey());
  }

  /** Returns the size of the files of all stores: in use, staged and set aside. */
  public long sumStoreBytes() {
    TreeMap<String, FileInode> files = new TreeMap<>();
    root.collectFiles("", files);
    files.keySet().removeIf(path -> !path.contains("/store/"));
    return files.values().stream().mapToLong(FileInode::getLength).sum();
  }

  /**
   * Makes the device report as free what the stores leave of {@code capacityBytes}. No write fails.
   */
  public void setStoreCapacity(long capacityBytes) {
    storeCapacityBytes = capacityBytes;
  }

  long getAvailableBytes() {
    return storeCapacityBytes == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : Math.max(0, storeCapacityBytes - sumStoreBytes());
  }

  public boolean hasFlippedBit() {
    return bitFlipped;
  }

  public boolean isFull() {
    return full;
  }

  /** While the device is full, no file or directory can be created or extended. */
  public void setFull(boolean full) {
    this.full = full;
  }
}
