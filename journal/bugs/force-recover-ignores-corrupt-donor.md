# `force-recover` ignored a corrupt volume that was attached outside its group

**Found by** reading the fix for a corrupt last survivor, and then reproduced on real processes.

**How it showed.** The only current volume of a group had a corrupt store, and was attached to a member of another group or to a witness.
The command recovered from a stale log and did not mention that volume. None of 100 keys remained, although the volume's owner could have restored them all.

**Cause.** A donor withdraws its offer when the verification fails, and the command waited only for unverified offers.
If the owner had already set the corrupt data aside, the donor offered the new, empty log, with the same result.

**Fix.** The command waits for every process that refuses its volume and offers it to no group, and names it. A volume without a history is not offered.

**Cost.** The status has no field for the owner of such a volume, and its identity may be unreadable. So a refused volume of any other group or cluster also
makes the command wait, until its member is named with `--lost-member` or its witness is stopped.

**Limits**, from reading. The command does not wait for a stopped witness. It does not see the set-aside log of a misplaced volume that has since joined a history again.

**Tests.** `waitsForARefusedVolumeThatIsNotOffered` and `waitsForARefusedVolumeOfAWitness` in `admin`'s `ForcedRecoveryTest`; `ServerProcessTest.doesNotOfferAVolumeWhoseOnlyLogIsSetAside`.
