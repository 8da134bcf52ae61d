# Slot sizes omit values of 16 to 128 KiB

**Found by** an independent test of the operator's tools.

**How it showed.** In a store that also had small values, slots with 153 MiB were shown as 4.6 MiB. `rebalance` moved nothing, and a move passed the check of free space and was aborted later.

**Cause.** RocksDB keeps those values in blob files, which its estimate for a range omits. `SlotSizes` and `RecordService.estimateBytes` distribute keys and bytes by that estimate.

**Open.** No fix has been tried yet.

**Test.** `BlobSlotSizesTest.estimateIsWithinAFactorOfTwo`, expected to fail. It estimates 20 MB as 0.6 MB.
