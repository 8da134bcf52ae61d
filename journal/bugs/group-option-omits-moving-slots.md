# With `--group`, a `--time` restore omitted slots that were changing their owner

Found by an independent test of the backup tools, on real processes.

**Symptom.** At a time between a release and its acquisition, an export of both groups had 150 of 200 keys, and exited with 0.

**Cause.** With `--group`, the time was not aligned to the slots' owners.

**Fix.** It is aligned over all slots, so that separate restores of the groups use one time. If that fails, only the slots that the named groups own, move or were given cause a refusal.

**Cost.** `--group` reads the other groups' ownership files, and is refused during a long change of its slots' owner.

**Test.** `MovedSlotsRestoreTest`.
