# Restarts fail requests on a saturated machine

**Found by** the project's own [measurements](../saturated-machine.md). **Open.**

**How it shows.** `demo --groups 60` fails most of its requests on 32 cores. At a load average of 250 there, the two cases of `RollingUpgradeTest` failed 1,955 and 169 requests, and gave no wrong answer.

**Cause.** Sixty groups need more cores than the machine has. Below that, a new leader is slow until the JIT has compiled it. The Java client allows 3 s for that, and then takes a growing backlog for an overload.
A model shows those refusals. Their share of the real failures was not measured.

**On the native executable.** The failures above were on the JVM. At 609c6daf, [rolls of 24 and 48 groups](../figures-one-machine.md#the-first-native-figures) on 32 vCPUs failed no request in nine native runs. In two of them the host withheld
40 to 45% of the CPU time, and the worst group's write p99 was 532 and 578 ms. Sixty groups were not run again, nor were that build's JVM servers.

**Without a restart.** `LinkFaultsTest.oneCutLinkCausesNoElection` twice failed requests on a busy machine. With its three clusters on two shared cores, 2 of 9 cases failed 16 and 36 requests, which the client
refused as an overload. That was about 2 s into the load, after the backlog had grown for over a second while replies took over 850 ms. The cut is not needed: without any fault, 2 of 6 groups got the same refusals,
two at a time on one shared core. A rolling restart on two cores beside 14 busy loops also had timeouts and the leader's overload errors. The acceptance tests that allow no failed request now print the errors.

**Attempt.** With 10 s instead of 3 s, the model refuses no call during a warm-up of 8 s. But a real overload then goes unnoticed for 10 s after each leader change, which is the default timeout of a call, and
`admitsCallsWhileANewLeaderWarmsUp` fails. The client cannot tell whether a slow leader will become faster. The change was removed.

**Partial fix.** It can tell how fast the backlog grows. While calls exceed answers by less than half, the client now waits for a latency of 2.5 s before it sheds, instead of 0.1 or 0.75 s. That is the cost: a lasting overload of that size is noticed later.
A machine that is slower still gets refusals.

**Tests.** `LoadShedderTest.admitsCallsWhileANewLeaderWarmsUpForEightSeconds` and `mildOverloadIsShedBeforeCallsTimeOut`.
