# `force-recover` discarded the log of a member that was starting or paused

**Found by** independent tests of the operator's tools.

**How it showed.** The member with the only current volume waited 15 s for its lock, or was paused. The command recovered from a stale log at once, and named that
member afterwards.

**Cause.** A process without a running core, or without an answer, counted as one without a log.

**Fix.** The command waits for every data member that is silent, or runs without showing its own volume, unless `--lost-member` names it. That includes names that
only the address file has, because the best log may predate a `replace-member`.

**Cost.** A member on a machine that is down must be named, and so must a stale line of the address file that never answers.

**Tests.** `waitsForARunningMemberThatShowsNoVolume` and `waitsForASilentMember` in `admin`'s `ForcedRecoveryTest`.
