# Damage in the archive's last segment silently ended it

**Found by** an independent test of the operator's tools, on real processes. Release 0.3.0 has it too.

**How it showed.** After one flipped bit in an early frame of the last segment, `force-recover --from-backup` omitted 200 archived keys, and said nothing of damage.

**Cause.** Any invalid frame of the last segment counted as an interrupted append.

**Fix.** Each append is one synced frame, so a valid frame behind an invalid one proves damage. The archive's end then includes it, and a replay to the end is refused, as for any other segment.

**Cost.** One search through the bytes behind an invalid frame. Damage to the very last frame still equals an interrupted append.

**Test.** `ArchiveReplayTest.aRebuildCanEndBeforeADamagedSegment`.
