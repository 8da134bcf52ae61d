# An old corruption on a misplaced volume blocked `force-recover`

**Found by** reading the fix for [a corrupt donor](force-recover-ignores-corrupt-donor.md), and then reproduced on real processes.

**How it showed.** A member lost its log, was rebuilt from the leader's log, and became a voter again. Later its volume was attached to a member of another group.
`force-recover` waited for "the volume with set-aside data" until its timeout.

**Cause.** The record of a set-aside log outlives such a rebuild, and this one had no known end. The command ignored it after a readmission on a member's own volume, but not on a donor's.

**Fix.** A donor's status also has the volume's generations, and whether the offered log has admitted one of them.
The command ignores a set-aside log of unknown length if the offered log or the best member's log has. It still waits for one that is known to be later.

**Cost.** Two more fields in `foreign_volume`.

**Tests.** `waitsForAReadmittedVolumeOnlyIfItsSetAsideLogIsKnownToBeLater` in `admin`'s `ForcedRecoveryTest`, and `DonatedRecoverySourceTest.donorReportsTheSetAsideLogOfARejoinedVolume`.
