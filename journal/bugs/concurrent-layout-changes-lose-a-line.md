# Concurrent `add-groups` and `remove-group` could lose a line of `group-changes`

**Found by** reading the code.

**Cause.** Both commands read the file and replaced it, without a common lock.

**Fix.** `ClusterConfig.updateLayout` does both under a lock on `.group-changes.lock`.

**Cost.** One more file in the configuration directory. Commands that use different copies of that directory are not ordered.

**Test.** `SlotOperationsTest.concurrentChangesOfTheLayoutAreAllStored`, with the threads of one process.
