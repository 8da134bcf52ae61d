# A witness on a replaced history blocked a recovery, and the simulated operator hid it

**Found by** a review of the changes to the simulator's operator.

**How it showed.** After a completed `force-recover`, the witness was rolled back in a power cut and one member started empty. The recovery waited for the witness, which waited for a leader of the new history.
The simulated operator gave the witness an empty volume, so no seed failed. It did the same to any data member of a replaced history as soon as a core reported `OTHER_HISTORY`.

**Cause.** A witness [keeps its position](abandoned-force-recover-wipes-live-group.md) until a forced history is known to have committed, and only a leader showed that.

**Fix.** A report now names the members that its recovery awaits. A recovery awaits a witness only with a majority of matching volumes, under a membership that follows the forced one, so the witness takes that as proof.
The simulated operator detaches a volume of a replaced history only if a majority is damaged and no majority holds the successor.

**Cost.** One field of the report in peer protocol 3 is a list instead of a boolean.

**Tests.** The scenario `ROLL_BACK_WITNESS_TO_REPLACED_HISTORY` and its mutant in `MutationTest`.
