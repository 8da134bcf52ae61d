# A move carries rows into a group of a lower format

**Found by** an independent test of upgrades.

**How it showed.** `finalize-upgrade` raised the source of a running move, but not its target. New lists and sets moved into a group whose leader ran 0.2.0, which took them for hashes and destroyed them.

**Cause.** The format was checked only when a move started, and only at the source.

**Fix.** An import request names the format that the target needs, unless every group must have it. The source sends no batch after its own format has risen until the target has accepted a request with that format.
A peer before protocol 5 gets no such request. A new move is refused; a running one waits, while the source serves its slots.

Aborting the move, or making `finalize-upgrade` wait for it, would have been less code. The first fails a long move in every ordinary finalization, since the groups are raised milliseconds apart. The second leaves the check to a command, which races with the start of a move.

**Cost.** One request type in peer protocol 5.

**Test.** `MoveFormatTest`.
