# A cold restart on swapped volumes never recovers if they are over half full

**Found by** an independent test of large data sets, on real processes. **Fixed.**

**Symptom.** Two members started on each other's volumes, one of which had one more entry than the rest. The others kept logging `DISK_FULL`. With enough space, the outage lasted for a copy of the store.

**Cause.** `ImageFetcher.copyLog` always transferred a checkpoint, and a store is deleted for space only under a leader.

**Fix.** `TailFetcher` asks for the entries after the last common position, and appends them as a delayed append of that log's last leader would. Equal positions do not prove equal logs beyond the fault bound, so the response has all of the source's recoveries, which are compared first. An image remains the fallback for a diverged, compacted, empty or silent log. Forced recoveries and takeovers use the same path.

**Cost.** Two messages of peer protocol 5. A source of 0.3.0 does not answer, and the image starts after the witness delay. A log that is behind the source's compaction still needs room for an image.

**Test.** The scenario `SWAP_LATEST_LOG_BESIDE_SMALL_DISKS`, which fails with a mutant that always copies an image.
