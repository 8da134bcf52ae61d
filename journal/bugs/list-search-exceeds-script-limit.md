# Redisson's delayed queue stops with 10,000 waiting messages

**Found by** an independent test of job queues.

**How it shows.** When 100 messages became due behind 10,000 that were not, none was delivered, nor any later one. Only Redisson's log had an error. With 5,000 it worked.

**Cause.** One script calls `LREM` for each of up to 100 due messages. `ListSearchCommands` makes two lookups for each element that it passes, so the script exceeds its limit on work, and every retry starts with the same messages.

**Open.** No fix has been tried yet. A search should iterate over the leaves of the rank tree, and count that lower cost. `LPOS` and `LINSERT` share it.

**Test.** `ScriptTest.scriptRemoves100ElementsBehind10000Others`, expected to fail.
