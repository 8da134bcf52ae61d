# `force-recover` gave up an intact replica for a corrupt one

**Found by** an independent test of the operator's tools, in 2 of 2 runs.

**How it showed.** A group of five lost three volumes. The survivors had equal logs, compacted so far that an empty member needed a snapshot, and the first by name had a flipped bit in a blob file.
The intact member set its data aside for the forced history. The copy then found the damage, and the source set its data aside too. No running replica had a log; the intact bytes remained in `set-aside-1`.

**Cause.** `ForcedRecovery.start` did not verify the source's store, as a donor does, before the others gave up their data.

**Fix.** The first request starts a verification of the store and the log, and is rejected. The command repeats it, as it does while a log is copied, and a request within a minute of a success starts the history.
A corrupt source sets its data aside, and the command takes the next best log, [if the operator accepts a shorter one](last-survivor-sets-its-log-aside.md). Starting the history when the verification ends was rejected: the operator may have interrupted the command long before.

**A first version rejected any corrupt file.** An independent test of it showed that a sole survivor then gave up its data for a segment that its store had flushed, or for a blob file although its log began at index 1.
Such a segment is now dropped, and such a log is kept from compaction and copied. A member with the same log is preferred to the latter, because the corrupt store may fail during the copy.

**Other paths.** A snapshot and a copied log are verified in the staging directory before they replace anything. A member that deletes its store to make room for a snapshot does so only while a majority holds all that it has committed.

**Cost.** A forced recovery reads the source's volume once more, and needs room for a flush. Entries that only the corrupt source had are not in the new history; they stay in its `set-aside-1`.

**Tests.** `CorruptRecoverySourceTest` and `RecoverySourceTest`.

Reads before the command [had the same effect](last-survivor-sets-its-log-aside.md).
