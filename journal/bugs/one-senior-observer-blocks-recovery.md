# After `remove-group`, one stopped group blocks another's recovery

**Found by** an independent test of cold restarts.

**How it shows.** Six groups shrank to four, which removed two of group 0's three initial observers. With the third down, group 0 did not recover, although six of nine observers ran.

**Cause.** A read quorum needs a majority of a senior group, and `Observers.choose` takes those from the initial draw alone.

**Fix.** From group format 7 on, two observer groups suffice if one of them is from the group's first draw. The sync that ends the removal's ballot has reached it. [The argument](../observer-rounds.md#quorums) needs no stored seniority.

**Cost.** None.

**Open.** If both other observers were added after the group, it still needs the senior one: a leader with an outdated file would sync without them. On real processes, three groups grew to five and lost group 1; group 0 then waited for group 2.

**Tests.** `ObserverOutageTest.recoveryGoesOnWithoutTheLastInitialObserver` and `ObserversTest.readQuorumsIntersectWriteQuorumsAfterAnyChanges`. `ObserverOutageTest.recoveryGoesOnWithoutTheLastInitialObserverBesideAddedOnes` is expected to fail.
