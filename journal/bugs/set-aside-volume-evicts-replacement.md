# A lost machine that sets its data aside evicts its replacement

**Found by** an independent test of the core.

**How it shows.** Lost machines booted after `force-recover`, or with a corrupt store. They took the seats from their replacements of the same names, which exited with code 5.

**Cause.** After it has set its data aside, a volume adopts the history again. `MessageRouter.adoptHistory` then gives it a new join position, so it counts as the younger volume.

**Fix.** A volume keeps its join position. An original volume, whose position is zero, gets the earliest nonzero one when it sets its data aside.

**Cost.** A volume that has set its data aside has a join position until it follows a leader of format 5 again, and release 0.2.0 cannot open it meanwhile.

**Test.** The first two tests of `ReturningVolumeTest`.
