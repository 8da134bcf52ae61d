# A stopping member could report 0 MiB of free space

**Found by** one failure of `GrowthTest`.

**Symptom.** A move failed once during a rolling restart.

**Cause.** `LocalDisk` measures through `/proc/self/fd`, and the JDK returns 0 if another thread has closed that descriptor meanwhile. The test below reproduces this race; that it caused the original failure is an inference.

**Fix.** The measurement throws if the disk was closed, and the member answers `UNAVAILABLE`. A first attempt assumed a deleted directory, and checked the total space.

**Cost.** None.

**Test.** `LocalDiskTest.measurementThatOverlapsCloseReportsNoFullDisk`.
