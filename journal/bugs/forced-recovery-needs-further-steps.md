# Three states around `force-recover` keep a group from recovering

**Found by** the [simulator](../simulation-findings.md), and a review of its findings.

**How it showed.** `force-recover` refuses if only the new member of an unfinished `replace-member` has a log. One volume of a sibling history blocks a recovery, although a majority is intact. A forced history whose epoch is below another group's watermark serves, and then refuses after a power cut.

**Cause.** A coordinator needs a seat in its own log. No replica knows which sibling history has the writes that matter. The epoch is raised only above the watermarks that arrive before Prepare.

**Open.** No fix has been tried yet. All three are refusals, which keep every volume. The last two end when the operator detaches the sibling's volume, or forces the recovery again.

**Test.** The simulator's `ForcedRecoveryTest.recoversIfOnlyAReplacementWithoutASeatHasALog`, and both tests of `RepeatedForcedRecoveryTest`, all expected to fail.
