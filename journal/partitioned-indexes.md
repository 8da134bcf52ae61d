# Indexes that are partitioned by value

## The problem

A query on a [local index](local-indexes.md) asks every group. For a lookup by tracking number, that took 1.4 ms at 4 groups and 14 ms at 48, against 0.3 and 0.5 ms for a `GET`,
and it fails while any group is down. So the row "value → key" must live in the group of the value, while the record lives in another. There is no transaction across groups.

## Who writes the row

| Option | Verdict |
| --- | --- |
| Asynchronously, from the change feed | Lookups lag, which is the defect of DynamoDB's global indexes. |
| The router, after the leader has answered "row missing" | A direct stock client could not write an indexed record at all. The retry needs a proof that the row exists, which the leader must trust and order against removals. A batch would have to be cut at the refused command. Not built. |
| A transaction across two groups | Needs locks, a coordinator's log and recovery for a guarantee that readers can get by verifying. Not built. |
| **The record's leader, before it logs the write** | Chosen. The write executor already rolls a request back and suspends its connection when a row must come from the disk. A row that must go to another group is the same case, so each connection's order and the tokens need no new rule. |

The leader executes the request, and its listener collects the rows that the new values need. The check is in the one function through which every request leaves the executor, forks included, so no command can bypass it.

The first plan was to reach the other groups as their client, as pub/sub does. A replica has only the hashes of the passwords, though, and any application could then have removed rows.
The links of slot moves are authenticated by the cluster secret, take batches, and are simulated with loss, delay and duplication.

Rows as ordinary records under a reserved prefix would have needed no new family. They would show in `SCAN`, the feed and exports, and one group's `FLUSHALL` would delete the rows of other groups' records.

## Removing a row

The race: a cleaner sees that record K lacks value v; a writer puts the row; the cleaner deletes it; the writer commits.

| Option | Verdict |
| --- | --- |
| Delete after a grace period | Safety would rest on clocks and pauses. |
| The row's group stamps each put, and deletes only an unchanged stamp | Still needs the record's leader to stop a writer whose put preceded the check, and takes three messages. |
| A durable claim at the record's group | A third commit for each write. |
| **Stamps from the record's group** | Chosen: one message, and no durable state beside the row. |

Only the leader of K's slot decides about (v, K). Its group's last version L rises across leader changes, moves and recoveries.

- `PUT(s)`, with s = L + 1, creates the row or raises its stamp to s. Its commit grants a *permit*, which lives in the leader's memory.
- A *check* runs in log order. If K lacks v, it revokes the permit and sets L = F = L + 1. Once that entry has committed, the leader sends `REMOVE(F)`, which deletes the row if its stamp is at most F.
- A write that gives K the value v enters the log only with a granted permit of the same session and slot epoch.

**Claim: while the committed K has v, the row exists.** Let W be the write that gave K the value, and s the stamp of its permit. The row had a stamp of at least s before W, and only `REMOVE(F)` with F ≥ s can delete it.
Take any committed check with stamp F while K still has v. It precedes W, since a later one finds v. If it ran in W's session, it revoked any earlier permit, so s was drawn later, and s > F.
If it ran in an earlier session or at an earlier owner, F is in the state from which W's session or epoch began, and the permit was requested after that, so s > F again. No other owner can come between the permit and W, because the epoch is the same.
A delayed or repeated `PUT` can only create a stale row, which readers verify and the sweep removes. The build draws its stamps in the same way, after its snapshot.

A permit is only a cache, so it can outlive a refused request. That is what lets a router's shared connection wait for 50 ms at most: the retry finds the permit.

## Completeness

"Every record of slot s has its rows" stays true once it is, because a move carries the catalog. So each group builds its own slots, and surveys the others until their answers cover all slots. No coordinator is needed.

A loss of writes breaks this in both directions: the group may lack rows, or have earlier records whose rows *other* groups have removed. So all groups must forget the build before the forced one serves.
The ballot's third phase has exactly that position. A first design numbered the builds instead; it was dropped when it turned out that surveys need only wait while their group is locked.
After a restore, every group forgets the build in its first entry. Reads could run before that entry was applied, so requests are now held until then.

## Wrong guesses and findings

- **Alternative tags looked like several lookups.** They are not: a record that changes from `a` to `b` matches `{a|b}` throughout, and can be missed by both reads. Such a query asks all groups.
- **The permit table first evicted its oldest entry when full.** Waiting requests then evicted each other without end. It now admits all rows of a request or none.
- **Links between groups closed after 5 s, and each was polled every 50 ms.** With 400 groups and 150 writes a second in each, that would be 8,000 timers a second and a handshake for one write in seven (computed). Idle links now stay for a minute, unpolled.
- **The short wait applied only to gateways**, since the Java client does not declare `multiplexed`. With one group down, it completed 50 unindexed writes in 15 s; with the short wait, 21,222.
- Waiting requests get no turns for room in the permit table. Beside bulk loads of 128,000 to 192,000 tags, a single write took 3 to 8 s, and 9 of 16 transactions of 10,000 tags timed out after 10 s.
- The first workload of the simulator made 16 queries a seed, because the faults were often over before the index was complete. It now makes about 150.
- Seeds 1097 and 1221 of `LOOKUPS` found false hits in the *local* index: a fork did not see that the builder had replaced a deferred row.
- The mutant "a late put lowers the stamp" survived far more seeds than the others, so `PartitionedIndexTest` has it as a scripted case.

## Measurements

[The manual](../docs/indexes.md#partitioned-fields) has the figures. On the JVM, against a `GET` of only 1,000 cached keys, the ratio at 4 groups was 2.7 to 3.1.
The part above two is probably the step to a worker: the row cache keeps a tag's keys only once that tag is hot. One row for each tag would make it a point lookup, but every write of a common tag would rewrite the list. That was not built.

With pages of 512 rows and half of the time, three builds of 200,000 records took 7 s, and raised the write p99 from 9.0, 7.3 and 8.2 ms to 18.0, 17.3 and 15.4: not within a factor of two.
With 256 rows and a quarter of the time, the factors were 1.8, 1.5 and 0.9, but on a machine that was busier by then.
