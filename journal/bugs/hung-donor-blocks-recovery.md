# A donor with a hung disk blocked a recovery that did not need it

**Found by** reading the rules for stalled volumes, and reproduced in the simulator.

**How it showed.** A member ran on an empty volume, and the process to which its own was attached never finished verifying it. The group stayed down until that process was stopped.

**Cause.** A recovery waited for every verification, even if the result could change nothing.

**Fix.** It waits only if the offered log is later than the coordinator's, is not known yet, or the seat needs the donor.

**What remains.** In those cases the wait has no timeout, and `status` names the process to stop. A hung verification cannot be told from that of a large store, and going on would give up the only copy of the last entries.
A timeout without progress, which would tell them apart, is unsafe too. In one run the donor's last entries were never committed. In another they were acknowledged by its owner and by B, and B was then rolled back.
Every process has the same bytes in both. The second is within the fault bound, since a misplaced volume is not damaged, so any timeout would turn this outage into a loss.

**Failed attempt.** The coordinator dropped the report of a donor that was still unverified after the witness delay. That ended the outage in the simulator, and lost an acknowledged write
in `HungDonorTest.waitsForAHungDonorOfTheLastCopyOfAWrite`, whose donor resumes after 15 s, and in the scenario `START_EMPTY_BESIDE_VERIFYING_DONOR`.
The attempt did not measure progress. That would spare a slow donor, but not one whose disk hangs and resumes.

**Cost.** None.

**Tests.** The scenario `RECOVER_BESIDE_HUNG_DONOR` and its mutant in `MutationTest`. The expected failure in `HungDonorTest` shows a later log.
