# After a power cut, a grown cluster ignores its added observers

**Found by** an independent test of a whole site.

**How it shows.** A cluster grew from three groups to six, and lost power before its stores were flushed. One initial group stayed down, and the other two waited for it.

**Cause.** `Topology.isKnownToBeCreated` reads the applied ballot. That is only in the log until the group has a leader again.

**Open.** No fix has been tried yet. An added group could count once it answers from an initialized volume. A flush after each ballot that changes the list would also do, and would need another test.

**Test.** `ObserverOutageTest.recoveryCountsAddedObserversAfterAPowerCut` is expected to fail.
