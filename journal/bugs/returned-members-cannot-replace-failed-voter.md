# After a pause of two members, one failure stops the group although both are back

**Found by** an independent test of the core, on real processes. **Fixed for groups of five and seven**, from group format 7 on.

**Symptom.** Two followers paused for 6 s, and a third process failed just before they resumed. The group waited for it without a timeout. Release 0.2.0 went on.

**Cause.** Without a spare voter, silent members became `ABSENT` after 3 s. Only a leader or a recovery readmits them, and both needed the failed process.

**Fix.** They are [suspended](../suspended-seats.md) instead, and a recovery may use them in place of a silent voter. Counting returned `ABSENT` members was rejected as unsafe, and demoting only in planned stops because a crash in a zone outage would stop the group.

A second test hung the third member's disk instead. Its process kept answering, and `StalledQuorum` counted the suspended members as learners that the leader could promote, so it never stepped down for the takeover. It no longer counts them.

**Cost.** A seat state of format 7, and one or two more membership entries. The takeover waits for the witness delay. If fewer than two voters keep running beside suspended members, the recovery waits for those. Groups of three cannot have both properties, and keep the old rule.

**Tests.** The scenarios `RETURN_AFTER_FOLLOWER_FAILS`, `RETURN_AFTER_LEADER_FAILS`, `RETURN_AFTER_WITNESS_FAILS`, `RETURN_AFTER_DISK_HANGS` and `RESTART_BESIDE_SUSPENDED_MEMBERS`; the mutants `CLONES_SKIP_SUSPENDED_MEMBERS` and `PREPARED_MEMBER_REPLACES_VOTER`; the fault `SILENCE_MINORITY_AND_FAIL_ANOTHER`. `ZoneOutageTest` has expected failures for the group of three and the simultaneous restart.
