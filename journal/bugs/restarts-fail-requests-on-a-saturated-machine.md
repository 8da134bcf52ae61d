# On a saturated machine, restarts fail requests

**Found by** the project's own benchmarks.

**How it showed.** `demo --groups 60` on 32 vCPUs failed 2,376,000 requests ([measurements](../../docs/performance.md#many-groups-on-one-machine)).

**Cause.** The processes need more CPU time than the machine has.

**Open.** Run fewer groups on each machine.

**Test.** None. The result depends on the machine and its other load, so no test fails deterministically.
