# After `remove-group`, one stopped group blocks another's recovery

**Found by** an independent test of cold restarts.

**How it shows.** Six groups shrank to four, which removed two of group 0's three initial observers. With the third down, group 0 did not recover, although six of nine observers ran.

**Cause.** A read quorum needs a majority of a senior group, and `Observers.choose` takes those from the initial draw alone.

**Open.** No fix has been tried yet. An observer group could become senior once a ballot has synced the group's position at it.

**Test.** `ObserverOutageTest.recoveryGoesOnWithoutTheLastInitialObserver` is expected to fail.
