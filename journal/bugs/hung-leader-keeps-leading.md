# A leader whose disk hangs keeps leading until it appends

**Found by** independent tests of disk faults and of the operator's tools.

**How it shows.** Requests that needed uncached rows, writes included, timed out for the 45 s observed. `status --check` passed. A write of a cached key caused a handover, unless only the reads hung.

**Cause.** Only writes to the volume are timed. A request waits for its rows before it reaches the log.

**Open.** No fix has been tried yet. The volume could count as stalled once a read of the store exceeds `timing.storage_timeout`. A periodic empty entry would reveal only a disk whose writes hang too.

**Test.** `SilentMemberTest.leaderWithAHungDiskHandsOverUnderReads` is expected to fail. Its group has no request path, so a fix that times the reads needs a test with one.
