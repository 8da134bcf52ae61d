# A second clock step inherited the first one's hold, and expired keys at once

**Found by** an independent test of the core, on real processes.

**How it showed.** Most clocks were an hour behind for 62 s, and their correction overshot by 6 s. A lock expired 3.5 s early.

**Cause.** The hold compared the size of the present step with the age of the first.

**Fix.** The hold starts again when the step changes by over a second. It costs nothing otherwise.

**Tests.** The scenario `OVERSHOOT_CLOCK_CORRECTION`, and its mutant in `ClockMutationTest`.
