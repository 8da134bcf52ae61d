# A feed cursor never got past moves of very many scattered slots

**Found by** an independent test of the clients, with 8,192 ranges.

**Cause.** For each range of an entry's ownership, `OwnershipChange.compare` rebuilt the set of all the stream's slots. A batch then took over 5 s, and the Java client asked for it again on a new connection.

**Fix.** The set is built once. The reproduction then passed in 33 s on a loaded machine.

**Test.** `OwnershipChangeTest`.
