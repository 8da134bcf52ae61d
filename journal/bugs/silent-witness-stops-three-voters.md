# In a zone outage, a failed witness stops its groups

**Found by** the project's own [analysis of zone outages](../outside-evidence.md#zone-outages).

**How it showed.** A group with three data voters stopped for as long as its witness was down.

**Cause.** Only a leader made a witness absent, and its entry needed the witness.

**Fix.** A recovery [removes it](../witness-removal.md) after the witness delay. That page has the argument, the cost and the tests.

**What remains.** Writes stall for up to the witness delay, and `ZoneOutageTest.threeVotersServeWhileTheirWitnessRestarts` is expected to fail. If the witness is trusted, or a data voter restarts before the removal, the group still waits for the witness.

So it does if the removal's Prepare fails, as an independent test showed with syncs of 400 ms at one voter: the voters have opened new generations, and are no longer proven.
Accepting running voters instead would admit another coordinator's unseen M, under which the witness might be trusted. `ZoneOutageTest.threeVotersGoOnWithoutTheirWitnessAfterAFailedPrepare` is expected to fail.
