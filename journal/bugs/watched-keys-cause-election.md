# Large `WATCH`es can pause a native leader until it is replaced

**Found by** an independent test of memory limits.

**How it shows.** From 11 connections that each watched 3.8 MB of keys on, a healthy group held an election within seconds. The longest collection took 113 to 244 ms. The JVM had no election in one run.

**Cause.** The serial collector copies everything that survives in one pause. `HeapSizer` sizes eden by the allocation rate alone, and the standby campaigns after 120 ms.

**Fix.** `WatchedKeys` encodes a connection's keys in arrays of 128 KiB, which the collector does not copy. In one run of the same load on four contended vCPUs, the longest collection took 50 ms, and there was no election.
Bounding eden by its survivors was not tried: it would not shorten the complete collections, and it changes how an overloaded leader promotes.

**Cost.** `EXEC` copies each watched key once.

**Open.** Queued commands are still small objects. With the same keys in open transactions, the leader changed in two of two runs, without a leader timeout. The cause was not examined.

**Tests.** `WatchedKeysTest` checks the encoding; no test measures the pause. `HeapSizerTest.edenStaysSmallWhileAllOfItSurvives` is expected to fail.
