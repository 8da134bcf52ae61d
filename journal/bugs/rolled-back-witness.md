# A rolled-back witness lost acknowledged writes with three data disks intact

**Found by** an independent test of the witness. The manual had admitted it, by counting a damaged witness in the fault bound.

**Symptom.** 100 writes were on A, B, C and the witness. After a crash, B, C and the witness returned from snapshots and A started 15 s late. The witness
stood in for A after 3 s, and all 100 were lost.

**Cause.** Rule 7 believed a witness that said it held nothing newer. To the five reporters, this looks exactly like a dead A and no write, so no check can
separate the two. Trusting only a witness that has not restarted would not help either, since its clone may have acknowledged the writes.

**Fix.** The stand-in needs `recovery.trust_witness = true`, which is off by default. Each report carries the setting and every reporter must have it, so one
edited file changes nothing. An untrusted witness still vetoes a log that is behind it.

The simulator had been taught the same assumption. Half of its seeds now run with the default, count no witness as damage, and roll witnesses back beside a full minority.

**Cost.** A group waits for a dead member until that starts somewhere or is declared lost. `scripts/simulate availability` gives 100.4 s of downtime per
group and year for the default, against 14.8 s with a trusted witness and 96.2 s with none. Power cuts make up 88.3 s. So an untrusted witness no longer
[pays for itself](../witness-availability.md) in availability. It buys [protection from a third damaged member](detached-intact-volume.md). The report grows by a field in peer protocol 3.

**Tests.** The scenario `ROLL_BACK_WITNESS_AND_TWO_HOLDERS`, and the mutant `WITNESS_IS_ALWAYS_TRUSTED`, which random seeds also expose. `DECLARE_MEMBER_LOST_BESIDE_WITNESS`,
`RecoveryConditionsTest` and `RollbackTest` cover the wait. The tests of the stand-in and `audit/` turn the setting on, with their assertions unchanged.
