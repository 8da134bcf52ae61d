# During the upgrade from 0.2.0, moves and `replace-member` wait for other groups

**Found by** an independent test of upgrades.

**How it shows.** One group was rolled first. A move that its old leader had released left the slots without an owner, and `replace-member` removed a voter without admitting its successor. Both finished once the observers were rolled.

**Cause.** Both steps need a sync, and `ObserverRound` never counts an observer of peer protocol 3.

**Fix.** A group of format 5 sends such an observer an ordinary report, and counts its answer. A finalized group does not, because that observer has synced nothing, and it names the observers in `status`.
Skipping every sync in format 5 was rejected: it would also drop those at upgraded observers.

**Cost.** During such a roll, a step is on the observers' disks within 6 s, as in release 0.2.0.

**Test.** `ObserverOutageTest.syncGoesOnBesideObserversOfRelease020`.
