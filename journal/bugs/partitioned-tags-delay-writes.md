# Writes of partitioned tags can wait needlessly, or never succeed

These are known limits of the [design](../partitioned-indexes.md).

A write commits only after another group has stored the row of each new tag. It is rolled back while it waits, and then runs again.

| How it showed | Cause | Fix | Test in `PartitionedIndexTest` |
| --- | --- | --- | --- |
| A script that computes another tag in each run always got `NOTAPPLIED`. | Each run needs a row that the previous one did not request. | Once two runs differ, it moves to a fork, of which only the merge waits. | `scriptWritesATagThatDependsOnTheTime` |
| While a group was down, each write of one of its tags delayed a router's other calls by 50 ms. | The wait started anew for each row. | Once that group has been silent for 0.5 s, the write is refused at once. | `routerIsNotDelayedByEachTagOfAGroupThatIsDown` |
| A bulk load of tags delayed a write of one. | Rows are requested in order of arrival, with a limit on those in flight. | A waiting request of up to 16 rows has 1 MiB beyond that limit. | `writeOfOneTagDoesNotWaitForABulkLoad` |

Repeating the script with its first time was rejected: a later script of its slot could already have seen a later time. A fork detects that as a conflict.

**Cost.** Such a script runs three times. After an outage, a router's first write of a tag is refused once and retried.

**Open.** A shared connection waits 50 ms for each row, so such a script still fails there while commits take longer. Concurrent transactions of 10,000 tags wait for each other's rows, and can time out.
A hash with tens of thousands of tags delays writes by about 50 ms, because its rows are checked in one step. No fix of these has been tried.
`routerWritesATagThatDependsOnTheTimeWhileCommitsAreSlow` and `concurrentTransactionsOf10000TagsSucceedWhileCommitsAreSlow` are expected to fail. The delay has no test, since the stepped clock does not measure computation.
