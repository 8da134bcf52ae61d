# A recovery repeats with a coordinator that cannot replicate

**Found by** an independent test with a network that drops large packets.

**How it shows.** The affected member has one more entry than the others. It coordinated ten recoveries in 43 s, and nothing was served until the network was repaired.

**Cause.** Reports are small and arrive, but entries do not. `Precedence` yields to the latest log after each failure.

**Open.** `status` [names the coordinator](../process-faults.md), but the outage remains. The others cannot simply ignore its log: if their volumes were rolled back, it has the last copy of an acknowledged write.
In the simulator, a coordinator whose heartbeats still arrive leads without a commit, for the 40 s that were observed. Its recovery does not repeat, so it has no `REPEATED_RECOVERY` fault.

**Tests.** `RepeatedRecoveryTest` has an expected failure for each case.
