# After a power cut, a grown cluster ignores its added observers

**Found by** an independent test of a whole site.

**How it shows.** A cluster grew from three groups to six, and lost power before its stores were flushed. One initial group stayed down, and the other two waited for it.

**Cause.** `Topology.isKnownToBeCreated` reads the applied ballot. That is only in the log until the group has a leader again.

**Fix.** A fetch is complete with a quorum of either the listed observers or all configured ones. Both include a senior group, and only that matters for the intersection, so no flush is needed.

**Cost.** None.

**Test.** `ObserverOutageTest.recoveryCountsAddedObserversAfterAPowerCut`.
