# Redisson's delayed queue stops with 10,000 waiting messages

**Found by** an independent test of job queues.

**How it shows.** When 100 messages became due behind 10,000 that were not, none was delivered, nor any later one. Only Redisson's log had an error. With 5,000 it worked.

**Cause.** One script calls `LREM` for each of up to 100 due messages. `ListSearchCommands` makes two lookups for each element that it passes, so the script exceeds its limit on work, and every retry starts with the same messages.

**Fix.** A request keeps the hash codes of the values that it has passed, so the later searches of a script compare integers and read only the candidates. `LPOS` and `LINSERT` share that.
The codes belong to one version of the record, which only `LREM` carries forward. A cursor instead of lookups was rejected: it still reads the backlog 100 times, and steps over a queue's tombstones.

**Second fix.** A later test found that each removal moved all codes behind it. After one search of 200,000 elements, 15,000 removals at the head exceeded the script's limit, unlike in release 0.3.0.
Now the codes before it move, which its search has passed anyway. `ScriptTest.removalsAtTheHeadStayCheapAfterASearchOfTheWholeList` shows that.

**Cost.** Up to 8 MiB for a request that searches beyond 128 elements. Shorter searches are unchanged.

**Tests.** `ScriptTest.scriptRemoves100ElementsBehind100000Others` and `repeatedSearchesOfAListSeeEachChange`.
