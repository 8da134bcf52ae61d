# Both processes of one member exited as superseded

**Found by** an independent test of the core, under random faults.

**Symptom.** Two processes of one member were catching up, and each was briefly paused. Both exited with code 5, after which a scheduler restarts neither.

**Cause.** The leader admitted the first, then the second, then the first again, before that had read any of these entries. Each then read the entry that replaced it.

**Fix.** A leader remembers the generations that it has replaced, and readmits one only after its process has stored and committed the latest membership. By then it has exited, or has skipped
its replacement through a snapshot. Refusing it for good would leave the latter without a seat.

That first fix failed across a leader change: a new leader does not know what its predecessor replaced, and the log keeps only the last committed membership. A process that is older than the leader's term
now waits in the same way, unless its volume lists the seat's generation, the seat has had only one holder, or the holder is known to be gone.

Letting the process postpone its exit until it has caught up was rejected: it cannot know of a readmission that is still uncommitted.

**Cost.** Such a process becomes a learner only once it has caught up. Not measured.

**Tests.** The scenario `PAUSE_TWINS_IN_TURN` with its mutant of `Admission` in `MutationTest`, and `ReadmittedDuplicateTest`.
