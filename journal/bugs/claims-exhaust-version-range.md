# About 128 claims took versions past 2^53

**Found by** an independent test of the operator's tools.

**Symptom.** After 130 claims, consecutive versions were equal as doubles.

**Cause.** Each claim started a range of 2^46 versions.

**Fix.** A claim continues at a random point in the second half of the highest range in use. If versions are there already, it skips 2^36 to 2^37.

**Cost.** If a lost group had been recovered or restored more often than any other, its slots' new versions are below its last ones. Before, that was so in about half of these cases.

**Test.** `SlotOwnerTest.manyClaimsKeepVersionsExactInADouble`.
