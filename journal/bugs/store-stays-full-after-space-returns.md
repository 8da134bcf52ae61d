# A replica stayed `DISK_FULL` after its space had returned

**Found by** an independent test with `scrub_interval = "1s"` and a disk that was full for 1 to 3 s.

**How it showed.** The member applied nothing until it was restarted, while `status` said that it would continue by itself. A script on tmpfs volumes got there at its first and at its fifth full disk.

**Cause.** After a failed flush RocksDB waits until no background job runs, and then resumes. Until then every requested flush is a job that fails with the old error and sleeps for 1 s.
The scrubber repeats a failed checkpoint after a 24th of its interval, so there was always a further job. RocksDB's `LOG` showed one each second. A peer that repeats its request for a snapshot takes checkpoints too.

**Fix.** A checkpoint, a flush and the compactor first check for a background error, and fail with it without a request to RocksDB. The Java API has no getter, so the check is an empty write.

Reopening the volume, as [for a quota](disk-quota-ends-replica.md), was the first idea. It would hide the cause, and cost the member its generation and a leader its handover.

**Cost.** An empty write before each of those operations, in a store that has had a background error since it was opened.

**Test.** `DiskFullTest.repeatedCheckpointsDoNotKeepTheStoreFromResuming`.
