# One suspended machine made a group with correct clocks refuse every time to live

**Found by** an independent test of the core, on real processes. The hold after a clock step caused it.

**How it showed.** One machine was suspended for 5 s while the other four members restarted. The group then refused `SET … EX` for 50 s.

**Cause.** The monotonic clock omits a suspension, so the only steady clock was behind, and the correct wall clocks seemed to have stepped.

**Fix.** After each discontinuity, a member reads `CLOCK_BOOTTIME` from `/proc/uptime`, and adds the suspension to its steady clock. That also ends the hold after a suspension of all machines.

**Cost.** One small read after a pause. A pause that a hypervisor hides from that clock too still looks like a step.

**Tests.** The scenario `SUSPEND_ONE_MEMBER_DURING_RESTART`, and its mutant in `ClockMutationTest`.
