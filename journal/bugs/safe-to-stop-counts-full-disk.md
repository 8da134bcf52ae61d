# `safe-to-stop` counted a member with a full disk

**Found by** an independent test of the operator's tools.

**How it showed.** In a group of three, one member reported a full disk. For up to about 3 s, the command and the probe still allowed stopping another, which leaves one member that can write.
It made no difference whether the full member led.

**Cause.** `StopSafety` used only the leader's status, in which a member is responsive until one of its writes has waited for `timing.storage_timeout`.

**Fix.** It also excludes the members that report a full disk. The commands and the spare voters in `status` use the statuses that they already have. For the probe, the leader asks its responsive followers' `/probes/ready`.
Reporting a stall at once was not tried: that flag also causes handovers and affects recoveries.

**Cost.** A probe causes one more HTTP request to each responsive follower, and waits up to 0.5 s for them in each group.

**What remains.** If a follower does not answer the probe in time, the leader's status decides, as it does in the probe of an earlier build's leader. A disk is reported full only once a write needs space.

**Tests.** `FullDiskStopSafetyTest` and `GroupAnalysisTest.aResponsiveVoterWithAFullDiskIsNoSpare`. Both failed without the fix.

**Second fix.** The commands do not count a member that they have asked in vain, as `StopSafetyTest.memberWithAFullDiskThatAnswersLateIsNoSpare` shows. So a member that only the operator's machine cannot reach now delays a roll.

**Open.** The probe still lets the leader's status decide, since members may be barred from each other's HTTP ports. No test shows that.
`StopSafetyTest.memberWithoutFreeSpaceIsNoSpareBeforeItsNextWrite`, which is expected to fail, shows the disk that no write has met.
