# Restarts fail requests on a saturated machine

**Found by** the project's own [measurements](../saturated-machine.md). **Open.**

**How it shows.** `demo --groups 60` fails most of its requests on 32 cores. At a load average of 250 there, the two cases of `RollingUpgradeTest` failed 1,955 and 169 requests, and gave no wrong answer.

**Cause.** Sixty groups need more cores than the machine has. Below that, a new leader is slow until the JIT has compiled it. The Java client allows 3 s for that, and then takes a growing backlog for an overload.
A model shows those refusals. Their share of the real failures was not measured.

**Attempt.** With 10 s instead of 3 s, the model refuses no call during a warm-up of 8 s. But a real overload then goes unnoticed for 10 s after each leader change, which is the default timeout of a call, and
`admitsCallsWhileANewLeaderWarmsUp` fails. The client cannot tell whether a slow leader will become faster. The change was removed.

**Test.** `LoadShedderTest.admitsCallsWhileANewLeaderWarmsUpForEightSeconds`, expected to fail.
