# A recovery tried for ever to copy the log of a hung disk

**Found by** an independent test of recovery.

**Symptom.** The leader's disk hung with one unacknowledged entry, and its four followers restarted. The group stayed down until the former leader was killed.
Neither the witness nor `declare-lost` helped, and `status` said that no action was needed.

**Cause.** A stalled process did not count as its member's report, but its log position did count as the best log. Its volume could not make the checkpoint for a copy.

**Fix.** An ordinary recovery leaves stalled data volumes out of that search. The member stays among the missing, so only a declaration, a trusted witness or another
process under its name lets the recovery go on, and it first gives that volume the witness delay to resume. `force-recover` still refuses to start from an older log. A stalled witness keeps its veto.

With an untrusted witness, the first version left `status` saying that the stalled member "coordinates the recovery". It now reports that it yields, so the others' wait for it is shown.

**Not changed.** A donor whose verification hangs still blocks its owner's group until it is stopped. Its volume may hold the best log, and a slow verification looks the same.

**Cost.** None measured.

**Tests.** The scenarios `RESTART_FOLLOWERS_OF_HUNG_LEADER` and `DECLARE_HUNG_LEADER_LOST`, with mutants in `MutationTest`.
