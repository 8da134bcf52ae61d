# `force-recover` gives up an intact replica for a corrupt one

**Found by** an independent test of the operator's tools, in 2 of 2 runs. **Open.** No fix has been tried, and the project has no test yet.

**How it shows.** A group of five loses three volumes. The survivors have equal logs, compacted so far that an empty member needs a snapshot, and the first by name has a flipped bit in a blob file.
The intact member sets its data aside for the forced history. The copy then finds the damage, and the source sets its data aside too. No running replica has a log; the intact bytes remain in `set-aside-1`.

**Cause.** `ForcedRecovery.start` does not verify the source's store, as a donor does, before the others give up their data.
