# A suspended member on an empty volume blocks a recovery

**Found by** an independent test of the [rule for suspended seats](../suspended-seats.md), before its release.

**How it showed.** The machines of D and E were lost. While C restarted, D was started on an empty volume. The recovery waited for D's own volume, although it would have gone on with D stopped. Release 0.3.0 recovered.

**Cause.** The list of missing members omitted the suspended seats that a recovery may go without, but the list of unseen volumes did not.

**Fix.** Both omit them. The recovery admits D as a learner, as it does for an `ABSENT` seat. The argument for a partial recovery uses no report of a suspended member, so it is unchanged.

**Cost.** None.

**Test.** `ZoneOutageTest.suspendedMemberOnAnEmptyVolumeDoesNotBlockARestart`.
