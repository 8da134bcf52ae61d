# `declare-lost` had no effect for a name that had got its seat back

**Found by** reading the code, and reproduced in process.

**Symptom.** The recovery kept waiting if one member had a log from before both replacements.

**Cause.** That member took its higher generation number for a readmission, but the numbers restart with a new seat.

**Fix.** A higher number ends a declaration only if the generation has changed since the declaration arrived.

**Cost.** A declaration of an outdated generation is accepted, although it does not apply to the seat.

**Test.** `ReusedNameTest`.
