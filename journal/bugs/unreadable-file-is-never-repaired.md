# Damage that the file system reports as `EIO` ended every start

**Found by** an independent test of disk faults.

**How it showed.** On btrfs, one flipped bit in one identity copy gave exit code 4 at every start. With one in a blob file, the member rejoined and exited again at the next read.

**Cause.** Every I/O error was fatal, even before the other identity copy was read.

**Fix.** `EIO` may be an outage of intact storage on several members, so it never sets data aside. It is repaired where the replacement comes first:

| Unreadable | Repair |
| --- | --- |
| One identity copy | From the other, since a completed save is in both |
| `memberships`, or a block of `newest-segment` | Ignored, like a damaged one |
| The log of a running witness | Written again from memory |
| The store or log of a running replica | The first error reopens the volume. The second reopens it without its store, and the member fetches a snapshot (`ReadErrorRepair`) |

That member keeps its identity, its log's end and all its files until a later image is installed, so it does not count against the fault bound.
If its group has no leader at the error, or [the repair stalls](read-error-repair-waits-for-space.md), it exits with code 4, and the next start uses the data again.

**What remains.** `EIO` in what a start must read still ends every start, and the operator uses an empty volume. That is the newest segment, the spare, the unflushed entries and the store's metadata.
Without the log's end and the applied state, the member could rejoin only by giving up its data. But only a proven absence or a failed checksum may do that.
Two tests in `DamagedVolumeTest` show the conflict, with `ELOOP` in place of `EIO`. A start sees the same in `anUnreadableSegmentIsCorruption`, which is expected to fail, as in `aTemporarilyUnreadableSegmentGivesUpNothing`.

**Failed attempt.** With a segment's read error reported as corruption, the first of these tests passed and the second failed.

**Cost.** Two unrelated read errors in one process cost a snapshot, with free space for it. A member without its store stores no entries, so errors on a majority stop writes until the snapshots end or a member exits.
In the 10 s without a leader, `status` and `force-recover` describe its store as deleted.

**Tests.** `ReadErrorTest` and `DamagedVolumeTest.anUnreadableIdentityCopyCountsAsDamagedUnlessBothAre`.
