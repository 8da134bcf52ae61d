# One large entry deposed its leader

**Found by** a replay of other systems' incidents. **Fixed.**

**Symptom.** An `MSET` of 448 values of 32 KiB is one entry. With 200 Mbit/s for each member, each of four attempts caused an election and got `MOVED`, which libraries resend.

**Cause.** Heartbeats were queued behind the entry, and only a complete message counted as contact.

**Fix.** The bytes of an incomplete message from the leader count as a heartbeat, and the follower answers once per heartbeat interval. They confirm no read.
With only that, a simulated leader whose entry took 6 s still lost its session: its pings waited behind the entry too, so it counted as degraded. Such round trips are no longer sampled.

Splitting frames so that heartbeats can overtake was rejected: a heartbeat names the preceding entry, so the follower would report a mismatch. A second connection would hide a stalled first one.

**Result.** On real processes at 200 Mbit/s, four of four attempts succeeded in 2.1 to 2.4 s, without an election. The group's other requests [still wait](heavy-load-delays-others.md) for that long.

**Tests.** `SlowQuorumTest.keepsLeaderWhileOneEntryTakesLongerThanTheElectionTimeout` and `ConsensusNetworkTest.reportsTheBytesOfALargeMessageBeforeItIsComplete`.
