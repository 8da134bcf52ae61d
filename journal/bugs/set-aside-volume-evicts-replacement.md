# A lost machine that sets its data aside evicts its replacement

**Found by** an independent test of the core.

**How it shows.** Lost machines booted after `force-recover`, or with a corrupt store. They took the seats from their replacements of the same names, which exited with code 5.

**Cause.** After it has set its data aside, a volume adopts the history again. `MessageRouter.adoptHistory` then gives it a new join position, so it counts as the younger volume.

**Open.** No fix has been tried yet. A volume that has had a history could keep its join position, ordered by epoch first.

**Test.** Both tests of `ReturningVolumeTest` are expected to fail.
