package io.rejoindb.simulation.disk;

import io.rejoindb.simulation.kernel.SeededRandom;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The contents of a file, with the previous contents of every write since the last sync. */
final class FileInode implements Inode {
  static final int SECTOR_SIZE = 512;

  private record UnsyncedWrite(int offset, byte[] previousBytes) {}

  private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
  private byte[] bytes = new byte[0];
  private int length;
  private int syncedLength;

  /** Whether a copy of this file refers to {@code bytes} too. */
  private boolean shared;

  int getLength() {
    return length;
  }

  void read(ByteBuffer destination, int offset) {
    destination.put(bytes, offset, destination.remaining());
  }

  void write(ByteBuffer source, int offset) {
    int end = offset + source.remaining();
    prepareForWriting(end);
    unsyncedWrites.add(new UnsyncedWrite(offset, Arrays.copyOfRange(bytes, offset, end)));
    source.get(bytes, offset, end - offset);
    length = Math.max(length, end);
  }

  /** Also makes the earlier writes durable, as a file system may at any time. */
  void truncate(int newLength) {
    prepareForWriting(length);
    Arrays.fill(bytes, newLength, length, (byte) 0);
    length = newLength;
    sync();
  }

  void sync() {
    unsyncedWrites.clear();
    syncedLength = length;
  }

  /** Flips one bit, preferably outside the zero padding that makes up most of a small log. */
  void flipBit(SeededRandom random) {
    prepareForWriting(length);
    int offset = random.nextInt(length);
    for (int attempt = 0; attempt < 32 && bytes[offset] == 0; attempt++) {
      offset = random.nextInt(length);
    }
    bytes[offset] ^= (byte) (1 << random.nextInt(8));
  }

  @Override
  public boolean losePower(SeededRandom random) {
    boolean lost = false;
    if (!unsyncedWrites.isEmpty()) {
      prepareForWriting(length);
      double survivalProbability = random.nextInt(5) / 4.0;
      for (UnsyncedWrite write : unsyncedWrites.reversed()) {
        lost |= tearWrite(write, survivalProbability, random);
      }
      if (length > syncedLength && !random.drawChance(survivalProbability)) {
        int keptLength = random.nextBoolean() ? syncedLength : random.nextInt(syncedLength, length);
        Arrays.fill(bytes, keptLength, length, (byte) 0);
        length = keptLength;
        lost = true;
      }
    }
    sync();
    return lost;
  }

  /** Leaves each sector of {@code write} new, old or damaged. Damage spans the whole sector. */
  private boolean tearWrite(UnsyncedWrite write, double survivalProbability, SeededRandom random) {
    boolean lost = false;
    int end = write.offset + write.previousBytes.length;
    for (int start = write.offset; start < end; ) {
      int sectorStart = start - start % SECTOR_SIZE;
      int sectorEnd = sectorStart + SECTOR_SIZE;
      if (!random.drawChance(survivalProbability)) {
        lost = true;
        int count = Math.min(end, sectorEnd) - start;
        System.arraycopy(write.previousBytes, start - write.offset, bytes, start, count);
        if (random.drawChance(0.25)) {
          byte[] noise = new byte[Math.min(length, sectorEnd) - sectorStart];
          random.nextBytes(noise);
          System.arraycopy(noise, 0, bytes, sectorStart, noise.length);
        }
      }
      start = sectorEnd;
    }
    return lost;
  }

  @Override
  public Inode copy(Map<Inode, Inode> copies) {
    Inode existing = copies.get(this);
    if (existing != null) {
      return existing;
    }
    FileInode copy = new FileInode();
    copies.put(this, copy);
    copy.unsyncedWrites.addAll(unsyncedWrites);
    copy.bytes = bytes;
    copy.length = length;
    copy.syncedLength = syncedLength;
    copy.shared = true;
    shared = true;
    return copy;
  }

  private void prepareForWriting(int end) {
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    } else if (shared) {
      bytes = bytes.clone();
    }
    shared = false;
  }
}
