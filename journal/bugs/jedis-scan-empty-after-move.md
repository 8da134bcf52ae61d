# After a slot move, Jedis's `scan` of a partition returned no keys

**Found by** an independent test of the clients.

**How it showed.** `scan(cursor, match("{order:1042}:*"))` found 0 of 50 keys, without an error, until another command of that client got `MOVED`.

**Cause.** Jedis routes `SCAN` by the hash tag of its pattern. To the server the command has no key, so the slot's former owner executed it.

**Fix.** For a connection whose library name is `jedis`, `JedisScans` gives such a request the tag's slot, if the group owns it or has owned it. The execution checks that slot too,
which covers a scan that waits for the end of the move. A former leader redirects the request, because a forwarded one would lose the slot.
Other libraries send the same command to every primary, and still get an empty page. Jedis 8 does that with `KEYS`, which therefore must not be redirected.

**Cost.** A plain `Jedis` connection sends the same bytes, so a loop that scans every primary for one tag gets an exception at a former owner.

**Not covered.** A client that sends no library name, and a Jedis release that routes `KEYS` by its tag.

**Tests.** `StockClientsTest.jedisScansAPartitionAfterItsSlotHasMoved` and `LibraryRoutingTest.redirectsOnlyAScanOfJedisForASlotThatHasLeft`.
