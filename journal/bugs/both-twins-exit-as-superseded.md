# Both processes of one member exited as superseded

**Found by** an independent test of the core, under random faults. **Fixed within one leader's term.**

**Symptom.** Two processes of one member were catching up, and each was briefly paused. Both exited with code 5, after which a scheduler restarts neither.

**Cause.** The leader admitted the first, then the second, then the first again, before that had read any of these entries. Each then read the entry that replaced it.

**Fix.** A leader remembers the generations that it has replaced, and readmits one only after its process has stored and committed the latest membership. By then it has exited, or has skipped
its replacement through a snapshot. Refusing it for good would leave the latter without a seat.

**What remains.** A new leader does not know what its predecessor replaced, so a leader change between the second and third admission still allows it. `ReadmittedTwinTest` shows that, and is expected to fail.

**Cost.** None measured.

**Test.** The scenario `PAUSE_TWINS_IN_TURN`, and its mutant of `Admission` in `MutationTest`.
