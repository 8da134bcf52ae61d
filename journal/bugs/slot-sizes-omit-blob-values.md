# Slot sizes omitted values of 16 to 128 KiB

**Found by** an independent test of the operator's tools.

**How it showed.** In a store that also had small values, slots with 153 MiB were shown as 4.6 MiB. `rebalance` moved nothing, and a move passed the check of free space and was aborted later.

**Cause.** RocksDB keeps those values in blob files, which its estimate for a range omits. Its option `include_blob_files` only scales that estimate.

**Fix.** A [sample of the blob files](mass-deletion-frees-nothing.md) gives their live bytes. A move's check counts the samples in its slots. `SlotSizes` gives the bytes that it had missed to the slots whose first
records are large. The slots above are now shown as 152.7 MiB.

Dividing a slot's table bytes by those of its first rows was rejected: one large value before many small ones would multiply its size by thousands.

**What remains.** The key count of such a slot is still too low. Large values that follow 2 KiB of small ones in each slot are attributed by table bytes.

**Cost.** A measurement reads 512 values twice.

**Test.** `BlobSlotSizesTest`.
