# Writes of partitioned tags can wait needlessly, or never succeed

These are known limits of the [design](../partitioned-indexes.md).

A write commits only after another group has stored the row of each new tag. It is rolled back while it waits, and then runs again.

| How it shows | Cause | Most promising fix | Expected failure in `PartitionedIndexTest` |
| --- | --- | --- | --- |
| A script that computes another tag in each run always gets `NOTAPPLIED`. | Each run needs a row that the previous one did not request. | Repeat it with the same time and random numbers. | `scriptWritesATagThatDependsOnTheTime` |
| While a group is down, each write of one of its tags delays a router's other calls by 50 ms. | The wait starts anew for each row. | Refuse at once while that group is silent. | `routerIsNotDelayedByEachTagOfAGroupThatIsDown` |
| A bulk load of tags delays a write of one. | Rows are requested in order of arrival, with a limit on those in flight. | A fair queue. | `writeOfOneTagDoesNotWaitForABulkLoad` |
| A hash with tens of thousands of tags delays writes by about 50 ms. | Its rows are checked in one step. | Check them in slices. | None: the stepped clock does not measure that. |

**Open.** No fix has been tried yet.
