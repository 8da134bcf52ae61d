# Large `WATCH`es can pause a native leader until it is replaced

**Found by** an independent test of memory limits.

**How it shows.** From 11 connections that each watched 3.8 MB of keys on, a healthy group held an election within seconds. The longest collection took 113 to 244 ms. The JVM had no election in one run.

**Cause.** The serial collector copies everything that survives in one pause. `HeapSizer` sizes eden by the allocation rate alone, and the standby campaigns after 120 ms.

**Open.** No fix has been tried yet. Eden could be bounded by the bytes that survived the last collection. Complete collections would also need the keys off the heap.

**Test.** `HeapSizerTest.edenStaysSmallWhileAllOfItSurvives` is expected to fail. It checks the size of eden, not the pause.
