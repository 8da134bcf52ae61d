# `force-recover` stayed armed against a serving group

**Found by** an independent test of the operator's tools.

**How it showed.** A firewall hid the leader's HTTP port. The command polled a follower, which answered "the group has a leader", and was accepted at the next
fault. It discarded 100 writes that were acknowledged after it had started.

**Cause.** It refused only for a member that rejected its request, not for one that was silent, and it retried every rejection.

**Fix.** It refuses a group whose state is `unknown`. Once any member hears from a leader, it sends no request for that group again.

**Cost.** None.

**Tests.** `refusesAGroupThatMayBeServing` and `forcesNothingAfterAMemberHasHeardFromALeader` in `admin`'s `ForcedRecoveryTest`.
