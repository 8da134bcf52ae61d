# Damage that the file system reports as `EIO` ended every start

**Found by** an independent test of disk faults.

**How it showed.** On btrfs, one flipped bit in one identity copy gave exit code 4 at every start.

**Cause.** An I/O error escaped before the other copy was read.

**Fix.** An unreadable copy counts as damaged if the other is intact, since a completed save is in both. If neither can be read, the error stays fatal.

**What remains.** `EIO` from the log or the store still ends the process, and the operator starts it on an empty volume. Treating it as corruption was rejected: an outage of shared storage
hits several members at once, and they would all give up intact data.
`DamagedVolumeTest.anUnreadableSegmentIsCorruption`, expected to fail, shows it for the log, with `ELOOP` in place of `EIO`.

**Cost.** None.

**Test.** `DamagedVolumeTest.anUnreadableIdentityCopyCountsAsDamagedUnlessBothAre`.
