# A fork past its reserved versions reused the id of another hash

**Found by** an independent test of the record service, from a lead in a code review.

**Symptom.** A transaction whose failed `COPY`s had used up its versions made `HRANDFIELD` throw, and the leader exited with code 70. No data was damaged.

**Cause.** A fork counted on past the end of its reservation, into ids that other requests had taken since. Only the merge checked the bound, and
until then two hashes shared their field rows.

**Fix.** At the end of its reservation a fork continues above the last version of its snapshot, for hashes and chunked values alike. It is still never merged.

**Cost.** None.

**Test.** `StaleForkTest.aForkPastItsReservedVersionsTakesNoIdOfItsSnapshot`.
