# `HRANDFIELD` failed on a hash of large values

**Found by** an independent test of the commands.

**Symptom.** On 40 fields of 2 MiB, `HRANDFIELD key` always failed for the read limit.

**Cause.** It loaded and held the values of its whole sample of 32 to 64 fields.

**Fix.** The sample has only names. `WITHVALUES` looks up the values of the chosen fields.

**Cost.** `WITHVALUES` on a large hash takes one more lookup for each distinct field.

**Test.** `CommandCostTest.randomFieldLoadsOnlyTheValuesThatItReturns`.
