# Neighbors that were still opening their volumes answered that they had no watermark

**Found by** an independent test of the core.

**Symptom.** After a cold start with syncs of 300 ms on the neighbors, a group on old copies recovered, and `GET` returned an overwritten value.

**Cause.** Gossip answered from the moment the port was bound, but read the `watermarks` file only after the log and the store were open.

**Fix.** `Supervisor` has the file read once the volume is locked and its identity names this cluster, before any port is bound. That needs no sync, and
no "not loaded yet" message, which earlier builds could not parse. A neighbor on another member's volume now answers with that volume's watermarks too.

**Cost.** The identity and the hint files are read once more at each start. A neighbor on an earlier build still answers too early.

**Test.** `GossipTest.answersWatermarkBeforeTheVolumeIsOpen`. It does not cover the order of the calls in `Supervisor`, which was checked on real processes.
