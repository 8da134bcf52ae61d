package io.rejoindb.store.files;

import static io.rejoindb.store.files.BlobFileVerifier.HEADER_BYTES;
import static io.rejoindb.store.files.BlobFileVerifier.RECORD_HEADER_BYTES;
import static java.util.Objects.requireNonNull;

import io.rejoindb.store.RowKey;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Estimates what a store's blob files hold, from the records at random bytes of them. RocksDB knows
 * neither the key ranges of those files, nor of garbage that no compaction has met yet. {@link
 * BlobFileVerifier} describes the layout. Not thread-safe.
 */
public final class BlobSampler {
  private static final int WINDOW_BYTES = 32 << 10;
  private static final int MAX_KEY_BYTES = 1 << 20;

  /** Exceeds any value, also of the formats without chunks. */
  private static final int MAX_RECORD_BYTES = 32 << 20;

  /** Limits the records of one estimate. Only rows without chunks can reach it. */
  private static final long MAX_SAMPLED_BYTES = 128 << 20;

  /** The offsets are in the concatenation of all files, and {@code endOffset} is exclusive. */
  private record BlobRecord(RowKey key, int checksum, long startOffset, long endOffset) {}

  private record Sample(long endOffset, boolean isMatch) {}

  private final RocksDB database;
  private final SplittableRandom random;

  /** The files by their offset in the concatenation of all. */
  private final NavigableMap<Long, File> files = new TreeMap<>();

  private long totalBytes;

  /** Samples the present files. The same state of the store gives the same results. */
  public BlobSampler(RocksDB database) throws RocksDBException {
    this.database = database;
    random = new SplittableRandom(database.getLatestSequenceNumber());
    for (String name : LiveFiles.listNames(database)) {
      if (name.endsWith(".blob")) {
        File file = new File(database.getName(), name);
        files.put(totalBytes, file);
        totalBytes += file.length();
      }
    }
  }

  /** Returns about the size of the values that have been overwritten or deleted. */
  long estimateGarbageBytes(int sampleCount) throws RocksDBException {
    return estimateBytes(sampleCount, _ -> true, false);
  }

  /** Returns about the size of the current values of the rows that {@code filter} accepts. */
  public long estimateLiveBytes(int sampleCount, Predicate<RowKey> filter) throws RocksDBException {
    return estimateBytes(sampleCount, filter, true);
  }

  /**
   * Draws one byte from each of {@code sampleCount} equal parts of the files. Their order is
   * random, since {@link #MAX_SAMPLED_BYTES} may end the sampling early.
   */
  private long estimateBytes(int sampleCount, Predicate<RowKey> filter, boolean countsLive)
      throws RocksDBException {
    long partBytes = totalBytes / sampleCount;
    if (partBytes == 0) {
      return 0;
    }
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < sampleCount; index++) {
      offsets.add(index * partBytes + random.nextLong(partBytes));
    }
    Collections.shuffle(offsets, new SplittableRandom(offsets.getFirst()));
    NavigableMap<Long, Sample> samplesByOffset = new TreeMap<>();
    long sampledBytes = 0;
    int drawnCount = 0;
    int matchCount = 0;
    do {
      long offset = offsets.get(drawnCount++);
      Map.Entry<Long, Sample> previous = samplesByOffset.floorEntry(offset);
      if (previous != null && offset < previous.getValue().endOffset) {
        matchCount += previous.getValue().isMatch ? 1 : 0;
        continue;
      }
      BlobRecord record = findRecord(offset);
      if (record != null) {
        boolean isMatch = filter.test(record.key) && isLive(record) == countsLive;
        samplesByOffset.put(record.startOffset, new Sample(record.endOffset, isMatch));
        sampledBytes += record.endOffset - record.startOffset;
        matchCount += isMatch ? 1 : 0;
      }
    } while (drawnCount < sampleCount && sampledBytes < MAX_SAMPLED_BYTES);
    return partBytes * sampleCount * matchCount / drawnCount;
  }

  private boolean isLive(BlobRecord record) throws RocksDBException {
    byte[] value = database.get(record.key.bytes());
    if (value == null) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(record.key.bytes());
    checksum.update(value);
    return BlobFileVerifier.maskChecksum((int) checksum.getValue()) == record.checksum;
  }

  /** Searches backward from {@code globalOffset} for the header of a record. */
  private @Nullable BlobRecord findRecord(long globalOffset) {
    Map.Entry<Long, File> entry = requireNonNull(files.floorEntry(globalOffset));
    long offset = globalOffset - entry.getKey();
    byte[] bytes = new byte[WINDOW_BYTES + RECORD_HEADER_BYTES];
    ByteBuffer window = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    try (RandomAccessFile file = new RandomAccessFile(entry.getValue(), "r")) {
      long minOffset = Math.max(HEADER_BYTES, offset - MAX_RECORD_BYTES);
      for (long end = Math.min(offset + 1, file.length() - RECORD_HEADER_BYTES);
          end > minOffset;
          end -= WINDOW_BYTES) {
        long start = Math.max(minOffset, end - WINDOW_BYTES);
        file.seek(start);
        file.readFully(bytes, 0, (int) (end - start) + RECORD_HEADER_BYTES);
        for (int index = (int) (end - start) - 1; index >= 0; index--) {
          long keyLength = window.getLong(index);
          if (keyLength > 0
              && keyLength <= MAX_KEY_BYTES
              && BlobFileVerifier.hasChecksumAt(
                  window.slice(index, RECORD_HEADER_BYTES).order(window.order()), 24)) {
            byte[] key = new byte[(int) keyLength];
            file.seek(start + index + RECORD_HEADER_BYTES);
            file.readFully(key);
            long startOffset = entry.getKey() + start + index;
            long recordBytes = RECORD_HEADER_BYTES + keyLength + window.getLong(index + Long.BYTES);
            return new BlobRecord(
                new RowKey(key), window.getInt(index + 28), startOffset, startOffset + recordBytes);
          }
        }
      }
    } catch (IOException _) {
      // A compaction has deleted the file. Any other read reports damage.
    }
    return null;
  }
}
