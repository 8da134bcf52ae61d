# Damage that the file system reports as `EIO` ended every start

**Found by** an independent test of disk faults.

**How it showed.** On btrfs, one flipped bit in one identity copy gave exit code 4 at every start. With one in a blob file, the member rejoined and exited again at the next read.

**Cause.** Every I/O error was fatal, even before the other identity copy was read.

**Fix.** `EIO` may be an outage of intact storage on several members, so a running member never sets data aside for it. It is repaired where the replacement comes first:

| Unreadable | Repair |
| --- | --- |
| One identity copy | From the other, since a completed save is in both |
| `memberships`, or a block of `newest-segment` | Ignored, like a damaged one |
| The log of a running witness | Written again from memory |
| The store or log of a running replica | The first error reopens the volume. The second reopens it without its store, and the member fetches a snapshot (`ReadErrorRepair`) |

That member keeps its identity, its log's end and all its files until a later image is installed, so it does not count against the fault bound.
If its group has no leader at the error, or [the repair stalls](read-error-repair-waits-for-space.md), it exits with code 4, and the next start uses the data again.

**At a start.** Without the newest segment, the spare, the unflushed entries or the store's metadata, a member can rejoin only by giving up its data. It now does what the runbook told the operator to do (`UnreadableStart`).
After each failed open it listens as a refused process does. Once three opens have failed, each followed by reports of all other data members that are proven and hear a leader, it sets the data aside.
A leader alone was rejected as the condition: an outage of two volumes would then use up the fault bound. An error that lasts 10 s on one volume costs a snapshot, and the space of the old data until that is deleted.

A witness does the same once a majority of each of its groups votes under a leader (`ReadErrorTest.witnessSetsALogAsideThatIsUnreadableAtItsStart`).

**What remains.** A replica exits while another member is down, and its supervisor's restarts try again. The storage layer alone cannot decide.
Two tests in `DamagedVolumeTest` show the conflict, with `ELOOP` in place of `EIO`. A start sees the same in `anUnreadableSegmentIsCorruption`, which is expected to fail, as in `aTemporarilyUnreadableSegmentGivesUpNothing`.

**Failed attempt.** With a segment's read error reported as corruption, the first of these tests passed and the second failed.

**Cost.** Two unrelated read errors in one process cost a snapshot, with free space for it. A member without its store stores no entries, so errors on a majority stop writes until the snapshots end or a member exits.
In the 10 s without a leader, `status` and `force-recover` describe its store as deleted.

**Tests.** `ReadErrorTest` and `DamagedVolumeTest.anUnreadableIdentityCopyCountsAsDamagedUnlessBothAre`.
