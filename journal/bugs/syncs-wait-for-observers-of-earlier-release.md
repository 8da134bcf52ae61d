# During the upgrade from 0.2.0, moves and `replace-member` wait for other groups

**Found by** an independent test of upgrades.

**How it shows.** One group was rolled first. A move that its old leader had released left the slots without an owner, and `replace-member` removed a voter without admitting its successor. Both finished once the observers were rolled.

**Cause.** Both steps need a sync, and `ObserverRound` never counts an observer of peer protocol 3.

**Open.** No fix has been tried yet. Such an observer could count as answered, because no group has format 6 while it runs.

**Test.** `ObserverOutageTest.syncGoesOnBesideObserversOfRelease020` is expected to fail.
