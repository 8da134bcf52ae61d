# Deleting a few large values freed no disk space

**Found by** an independent test of disk faults.

**How it showed.** After all values of 40 KiB were deleted beside as many small keys, each idle store kept 194 MiB for under 1 MiB of data.

**Cause.** Both triggers of a compaction counted rows. RocksDB counts a blob as garbage only once a compaction has met it.

**Fix.** `BlobSampler` picks random bytes of the blob files, and checks whether the record around each is still its row's value. `GarbageEstimator` adds the size of deleted ranges. At 40% of the store, it is
compacted; if the live data does not fit twice, only its tables are. The stores of the first test then fell below 1 MiB.

A count of deleted bytes in the log was rejected, since it needs a new format. Assuming the largest size for each deletion would compact a store with a busy queue for ever.

**What remains.** A field that is overwritten with the same bytes counts as live until a compaction meets it. A restart forgets the deleted ranges, which RocksDB's own compactions then free.

**Cost.** A store with writes and at least 40% of blob files reads 16 values every 2 s, and 128 more if a fifth look obsolete. Each applied batch is parsed once more. Throughput was not measured.

**Tests.** `BlobGarbageTest`.
