# While a voter copied a snapshot, two restarts stopped all writes

**Found by** an independent test of the core.

**Symptom.** One voter of five was fetching a snapshot, and two others restarted on current volumes. No write succeeded until the copy ended, 21 s later. A third restart cured it at once.

**Cause.** The voter answered, so the leader counted on it. It proposed the admissions, which only that voter could commit, and never stepped down.

**Fix.** A membership is proposed only with a quorum that needs no snapshot. This matters for what follows: the proposed entry would make the restarted members learners, and a recovery promotes nobody.
The leader then steps down as for [a stalled voter](stalled-voter-blocks-rejoin.md), but only if a recovery can commit at once, because a copy ends by itself.
That alone led to a new election every 3 s, won with the copying voter's vote. A process that copies an image now refuses pre-votes: a leader that needs its vote needs its acknowledgement too.

**Cost.** Writes still wait for the witness delay, 3 s.

**Test.** The scenario `RESTART_TWO_DURING_SNAPSHOT`, and its mutants in `MutationTest`.
