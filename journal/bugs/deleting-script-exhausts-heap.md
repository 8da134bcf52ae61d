# A script that deleted many keys exhausted the leader's heap

**Found by** an independent test of the higher limit on a script's work.

**How it showed.** One script deleted 500,000 small keys, or kept creating and deleting one. A native leader with 512 MiB exited with `OutOfMemoryError`.
Release 0.3.0 refused those two for their time, but exited in one run with 300,000 keys.

**Cause.** The row that records a deletion for `WATCH` is exempt from the limit on written bytes. There are 65,536 such rows, and discarding a replaced one returned its bytes a second time.
So further deletions hardly counted, and only the limit on work bounded their memory.

**Fix.** A request's exemption ends at a twelfth of the heap, from 20 to 48 MiB. A record that the request has written itself gets none: with the bound alone, two endless loops still exhausted the heap.
An exact count was rejected, since it would refuse [BullMQ's cleanup](bullmq-cleanup-exceeds-script-limit.md) of 150,000 jobs again.

**Cost.** With 512 MiB, a script deletes about 200,000 keys. A request that writes keys and then deletes them reaches the limit earlier.

**Open.** Three concurrent scripts that each delete 120,000 keys or more can make a native leader lose its role, as in release 0.3.0.
That is probably the [pause of the collector](watched-keys-cause-election.md) for many small objects.

**Tests.** `ScriptTest.scriptThatDeletes450000KeysMeetsTheWriteLimit` and `scriptBeyondALimitChangesNothing`.
