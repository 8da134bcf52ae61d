# One outdated address file let retired names recover an old membership

**Found by** an independent test of the [fix for retired names](retired-names-recover-old-membership.md). **Fixed, except in the cases below.**

**Symptom.** A machine was down during `replace-member`, and returned after a power cut with its earlier address file. Together with retired names and a rolled-back member it recovered the old membership,
served an old value, and acknowledged a write that was lost later. The group was within the fault bound, and every other machine had the current file.

**Cause.** Only the coordinator looked for added names, in its own file. The machine that missed the replacement has the best log of the old membership, so it coordinates, and it is also the one that missed the file.

**Fix.** Each report carries the added names of its process's file, also that of a witness, a refused process or a donor. The coordinator waits for their union.
Withholding promises in Prepare was rejected: a participant does not know which seats are damaged, and the coordinator could not say what it waits for.

The first version made the status JSON of earlier builds unreadable, because it required the new field. The upgrade tests found that.

**What remains.** If every process in the recovery has an outdated file, as after a restore of whole machines, no file names the successors. Only an intact witness or another group's watermark then shows the loss.
A build before peer protocol 3 neither sends the names nor waits for them.

**Cost.** One more field in peer protocol 3. One file that still lists a silent name which is no member holds up a recovery with a damaged member, until that name runs or is removed. The reason names the processes with such a file.

**Test.** The scenario `START_RETIRED_MEMBERS_WITH_OUTDATED_FILES` and the mutant `RECOVERY_READS_ONLY_OWN_ADDRESS_FILE`.
