# One broken link at the holder of the best log kept a group down

**Found by** an independent test of the core.

**Symptom.** After a power cut only A had the last entry, and the link between A and B dropped packets. Five intact members had no leader until the link returned, although C, D and E reached everybody.
A witness that stood in for B used to hide this.

**Cause.** Every member yielded to the best log without a timeout, even while its holder waited for a report that it could not get.

**Fix.** A report now says that its process awaits members. A member that hears every seat stops yielding to such a holder after the witness delay and five election timeouts, copies its log, and coordinates.
A plain timeout was rejected: in each slow cold start, and in each wait for a dead member, four members would have copied the whole store.

**Cost.** One more field in peer protocol 3. In this case, up to three members copy the holder's store and log.

**Test.** The scenario `RECOVER_BESIDE_BROKEN_LINK`, and its mutant of `Precedence` in `MutationTest`.
