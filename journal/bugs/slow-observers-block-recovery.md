# Slow observers block recoveries, ballots and replacements

**Found by** an independent test of the core, on real processes. **Fixed.**

**Symptom.** With syncs of 0.8 s on the observers' disks, or connections to them that took 2 s to open, no round ever completed.

**Cause.** Each round had five election timeouts, and the next one started from nothing.

**Fix.** `ObserverTimeout` doubles the timeout after a round that ended while a first request was still pending. A coordinator's probe no longer times out during a request. Keeping answers across rounds was rejected: they may predate a later sync, or belong to an earlier watermark.

**Cost.** The first rounds still fail, so a delay of 2 s costs about 3.5 s. Delays above 16 timeouts (24 s), or the handshake's 5 s, still block.

**Test.** `ObserverRoundTest.extendsTheTimeoutUntilSlowObserversAnswer`.
