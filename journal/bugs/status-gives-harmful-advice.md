# `status` gave advice that does harm

**Found by** an independent test of the dashboard.

**How it showed.** It said that a stopped member's intact volume "does not match", and offered `force-recover`. It left members that waited for a volume's lock out of
the problems, and advised to start them. With three members paused, it called the other two slow.

**Cause.** The first is that of [force-recover-selects-intact-group](force-recover-selects-intact-group.md). Without a leader, every unproven member was hidden as a mere
effect, including those that had not opened a volume. A member's measured round trip includes its wait for silent peers.

**Fix.** A member that runs without an open volume is a problem of its own, and the advice points to its reason. Speeds are reported only while the group has a leader.

A test of this fix found that `status` still advised `force-recover` while a member that only the address file lists was down. It now awaits the same members as the command.

**Cost.** A slow disk is not listed while its group has no leader.

**Tests.** The two `status` tests of `admin`'s `ForcedRecoveryTest`, `doesNotAdviseItWhileAMemberThatOnlyTheAddressFileListsIsDown` and `neitherAdvisesNorForcesWhileIntactVolumesMayBeDown`.
