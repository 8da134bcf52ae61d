# A recovery repeats with a coordinator that cannot replicate

**Found by** an independent test with a network that drops large packets.

**How it shows.** The affected member has one more entry than the others. It coordinated ten recoveries in 43 s, and nothing was served until the network was repaired.

**Cause.** Reports are small and arrive, but entries do not. `Precedence` yields to the latest log after each failure.

| Option | Verdict |
| --- | --- |
| The others go without its log | Unsafe. If their volumes were rolled back, it has the last copy of an acknowledged write. |
| The witness vouches for it, as for an empty volume | Unsafe by default. The member is intact, so two rolled-back volumes and a rolled-back witness are within the fault bound. |
| It stands back, and another member copies its log | The copy needs the same large packets. |
| **Small segments** | Chosen. After two connections in a row to one host have stalled, the process sets `TCP_MAXSEG` on its listener and its new connections (`MtuFallback`). No rule of the protocol changes. |

A partition stalls only the connections that are open, so it does not trigger the fallback. Two partitions within 15 s can; the connections of the next 10 minutes then keep small segments until they close.

**Result.** Six processes in a network namespace, with packets of over 1,400 bytes dropped to and from the last leader, once each: no write in 30 s before, and writes 17 s after the kill with the fallback. The restarts took 5 s of that.
The first runs recovered late or not at all. The loopback device passed unsegmented packets to the filter, which dropped them whatever the segment size; `gso_max_segs 1` corrected the test for both builds.

That took 16 and 26 s in later runs, since each stalled connection lasted until the peer replaced it, after 4 s. A connection that stalls while the peer's data still arrives now starts the fallback at once, and is closed.
Writes were then out for 12.4, 10.2 and 8.6 s, on the JVM and a contended machine, with the stops and starts. A one-way partition or heavy loss can now start the fallback too, which costs one reconnection and small segments.

**Open.** `status` [names the coordinator](../process-faults.md), but the outage remains if no entry arrives at any size.
In the simulator, a coordinator whose heartbeats still arrive leads without a commit, for the 40 s that were observed. Its recovery does not repeat, but `status` names a leader without a commit, and gives the same advice (`GroupAnalysisTest.namesALeaderThatHasNotCommitted`).
Sending the entries inside reports would add nothing to small segments: both use one TCP connection, so a path that delivers reports of some size delivers entries in segments of that size.

**No safe remedy exists for that.** Take a second run in which the last entry was acknowledged on this member and two others, whose volumes were then rolled back. It is within the fault bound, and every process has the same bytes and receives the same messages.
There the entry must survive, and only this member has it. So no recovery may end before its bytes have left the member, or an operator has stopped the member and declared it lost.

Standing back after a few failed recoveries would pass both expected failures, but only because they drop appends and let a copy of the log through. It was not built.
Recoveries also fail on a saturated machine, where the other members would then copy the whole store for a fault that ends by itself.

**Tests.** `MtuFallbackTest` and `PeerTransportTest`, which drop no packets. `RepeatedRecoveryTest` has an expected failure for each open case.
