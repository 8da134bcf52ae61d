# `force-recover` ignored a corrupt volume that was attached outside its group

**Found by** reading the fix for a corrupt last survivor, and then reproduced on real processes.

**How it showed.** The only current volume of a group had a corrupt store, and was attached to a member of another group or to a witness.
The command recovered from a stale log and did not mention that volume. None of 100 keys remained, although the volume's owner could have restored them all.

**Cause.** A donor withdraws its offer when the verification fails, and the command waited only for unverified offers.
If the owner had already set the corrupt data aside, the donor offered the new, empty log, with the same result.

**Fix.** The command waits for every process that refuses its volume and offers it to no group, and names it. A volume without a history is not offered.

**Three further cases** were found by reading this fix.

| The best log was | Fix |
| --- | --- |
| On a volume that was attached to a stopped witness | The command waits for the witnesses of all groups. `--lost-member` accepts their names. |
| Set aside on a misplaced volume, whose rebuild had adopted the history and was then interrupted | The donor's status reports that log in `foreign_volume`. The command waits unless the offered log or the source's is as late. |
| Offered by a donor that the command saw, but the forcing member did not, after a withdrawal or behind a partition | The request lists the offered logs, and those of members without a seat. The member rejects it while it may lack their entries. |

**Cost.** A witness that cannot be started must be named. So must a process whose volume has an unreadable identity, and a donor whose set-aside log has an unknown end, unless its volume was [admitted again](readmitted-donor-blocks-force-recover.md).
The last two fixes need this build on the donor and the forcing member. An earlier build reports no owner either, so the command waits for any volume that it refuses and does not offer.

**Tests.** `waitsForARefusedVolumeThatIsNotOffered`, `waitsForARefusedVolumeOfAWitness`, `waitsForAStoppedWitness`, `waitsForASetAsideLogOnADonorIfItMayBeTheLatest`
and `requiresTheLaterLogOfAMemberWithoutASeat` in `admin`'s `ForcedRecoveryTest`; `DonatedRecoverySourceTest`; `ServerProcessTest.doesNotOfferAVolumeWhoseOnlyLogIsSetAside`.
