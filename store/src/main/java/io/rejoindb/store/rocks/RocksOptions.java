package io.rejoindb.store.rocks;

import static java.util.Objects.requireNonNull;

import io.rejoindb.platform.disk.DescriptorBudget;
import io.rejoindb.store.files.BackgroundIoPacer;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksMemEnv;

/** RocksDB's settings, and the native objects behind them. */
public final class RocksOptions implements AutoCloseable {
  static final long MIN_MEMTABLE_BYTES = 4 << 20;
  static final int MAX_MEMTABLE_COUNT = 4;
  static final int MIN_BACKGROUND_JOB_COUNT = 2;

  /** Level 0 is compacted at this many files. A scan seeks in each of them. */
  static final int LEVEL0_FILE_COUNT = 2;

  /** The same for small files, whose merge rewrites many times their size of the base level. */
  static final int SMALL_LEVEL0_FILE_COUNT = 4;

  /** Indexes and filters may take this share: rows also have the row cache and the page cache. */
  private static final double INDEX_SHARE_OF_BLOCK_CACHE = 0.9;

  private final MemoryPlan memory;
  private final LRUCache blockCache;
  private final BloomFilter filter = new BloomFilter(10);
  private final Options options;
  private @Nullable Env memoryEnv;
  private @Nullable BackgroundIoPacer pacer;

  public RocksOptions(MemoryPlan memory) {
    this.memory = memory;
    blockCache = new LRUCache(memory.blockCacheBytes(), 4, false, INDEX_SHARE_OF_BLOCK_CACHE);
    try (DBOptions databaseOptions = createDatabaseOptions();
        ColumnFamilyOptions familyOptions = createFamilyOptions()) {
      options = new Options(databaseOptions, familyOptions);
    }
    options.setTableFormatConfig(
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setFilterPolicy(filter)
            // Partitioned and cached, so that neither memory nor the time to open grows with data.
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setIndexBlockRestartInterval(8)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(true)
            .setPinL0FilterAndIndexBlocksInCache(true));
  }

  static RocksOptions createInMemory(MemoryPlan memory) {
    RocksOptions created = new RocksOptions(memory);
    Env env = new RocksMemEnv(Env.getDefault());
    created.memoryEnv = env;
    created.options.setEnv(env).setAvoidFlushDuringShutdown(true);
    return created;
  }

  MemoryPlan getMemory() {
    return memory;
  }

  public Options getOptions() {
    return options;
  }

  /** Lets RocksDB keep up to {@code fileCount} table and blob files open. */
  void setOpenFileLimit(int fileCount) {
    // Each shard of the table cache rounds its capacity up, so a small cache has few.
    int shardCount = Math.clamp(fileCount / 64, 1, 64);
    options
        .setMaxOpenFiles(fileCount)
        .setTableCacheNumshardbits(
            Integer.numberOfTrailingZeros(Integer.highestOneBit(shardCount)));
  }

  /** Paces the background I/O of the database that is opened next. */
  public void addPacer() throws RocksDBException {
    pacer = new BackgroundIoPacer(options);
  }

  BackgroundIoPacer getPacer() {
    return requireNonNull(pacer);
  }

  /**
   * Returns a size up to a quarter below {@code maxBytes}. With equal sizes the replicas of a group
   * would flush and compact at the same entry, and no quorum could avoid the slow ones.
   */
  static long drawMemtableBytes(long maxBytes) {
    return maxBytes - ThreadLocalRandom.current().nextLong(maxBytes / 4);
  }

  private static DBOptions createDatabaseOptions() {
    return new DBOptions()
        .setCreateIfMissing(true)
        .setMaxBackgroundJobs(MIN_BACKGROUND_JOB_COUNT)
        .setAllowConcurrentMemtableWrite(false)
        // Enough to verify a store. One that serves reads gets its share of the descriptors.
        .setMaxOpenFiles(DescriptorBudget.MIN_STORE_FILE_COUNT)
        .setTableCacheNumshardbits(0)
        // These exist only during the open, which reads the end of up to 16 tables.
        .setMaxFileOpeningThreads(8)
        // Writes files back steadily, so that a flush does not delay the log's fsync.
        .setBytesPerSync(1 << 20)
        .setDelayedWriteRate(BatchWriter.DELAYED_BYTES_PER_SECOND)
        .setAllowFAllocate(false)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxManifestFileSize(16 << 20)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(1 << 20)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
  }

  private static ColumnFamilyOptions createFamilyOptions() {
    // Evicts the blocks of deleted files, so that a small store never fills the block cache. The
    // Java API has no setter.
    Properties properties = new Properties();
    properties.setProperty("uncache_aggressiveness", "10000");
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)
        .setMemtableMaxRangeDeletions(256)
        .setWriteBufferSize(drawMemtableBytes(MIN_MEMTABLE_BYTES))
        .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setMaxBytesForLevelBase(WriteRateTuner.MEMTABLES_PER_BASE_LEVEL * MIN_MEMTABLE_BYTES)
        .setMaxBytesForLevelMultiplier(16)
        .setLevel0FileNumCompactionTrigger(SMALL_LEVEL0_FILE_COUNT)
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(60)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
        // Compaction does not rewrite large values.
        .setEnableBlobFiles(true)
        .setMinBlobSize(RocksStateStore.MIN_BLOB_BYTES)
        .setBlobFileSize(64 << 20)
        .setEnableBlobGarbageCollection(true)
        // BlobCollectionTuner raises it once there is garbage.
        .setBlobGarbageCollectionAgeCutoff(0)
        .setBlobGarbageCollectionForceThreshold(0.5);
  }

  @Override
  public void close() {
    options.close();
    if (pacer != null) {
      pacer.close();
    }
    filter.close();
    blockCache.close();
    if (memoryEnv != null) {
      memoryEnv.close();
    }
  }
}
