# A leader whose DNS record was removed soon after its start never handed over

**Found by** `DnsFaultsTest.leaderHandsOverWhenItsRecordIsRemoved`, which timed out once in CI.

**How it showed.** For 2 minutes, the followers redirected to a host name that did not resolve. The log of that run was lost.

**Cause.** A failed check of the own name counted only once the process had reached itself, and the first check runs 2 s after the start. A peer had confirmed the address by then, so a record that was removed or
changed in those 2 s went unnoticed for good. Without hairpin routing, so did a change at any time. The test gets that far in 2 s only on an idle machine: load hid the bug, and 42 runs on a busy one passed.

With a restart of the group in place of `init`, two runs that removed the record 1.5 s after the start timed out, and one that took 2.5 s passed.

**Fix.** A missing record counts at once, since it has nothing to do with routing. After a failed dial, a process that has never reached itself asks its peers to connect again, and avoids the leadership if none does in five rounds.
An earlier first check would only have narrowed the gap.

A test that faults these checks then showed that a process whose peers were all paused blamed its own address. A round now counts only if some peer is not silent.

**Cost.** Without hairpin routing, one handshake with one peer every 2 s.

**Tests.** In `ConsensusNetworkTest`: `reportsARemovedRecordAlthoughTheProcessNeverReachedItself`, `asksItsPeersAboutAnAddressThatItCannotReachItself` and `reportsNothingAboutAPeerThatIsPausedBeforeItsAddressCheck`.
