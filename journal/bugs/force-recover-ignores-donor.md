# `force-recover` started from a stale log while the current one was being copied

**Found by** an independent test of the operator's tools.

**How it showed.** The only current volume was attached to the wrong member. The recovery was forced 0.6 s after a copy from that donor had started, and
none of 400 keys remained.

**Cause.** The replica looked for the best log, and then dropped it unless it was on a member's own volume. That also hid the second best.

**Fix.** The replica copies a donor's better log and rejects the request, as it does during any copy. The command waits for a member that refuses its
volume, whose offer may not have arrived yet, and for every member that copies.

**Cost.** The command waits for the copy, so a large store needs a longer `--timeout` or a second run. A member on a refused volume must be restarted or named.

**Tests.** `ForcedRecoveryWithDonorTest` in the simulator; `waitsForALogCopy` and `waitsForARunningMemberThatShowsNoVolume` in `admin`'s `ForcedRecoveryTest`.
