# A backup could take an unconfirmed group's older rows as current

**Found by** an independent review of the slot ownership fixes, and confirmed in process only.

**Symptom.** A force-recovered group still listed slots of which another group had released newer rows. Until its confirmation, the check of `backup` and `restore --time` found exactly one owner. A restore serves that owner's rows, and deletes the released ones.

**Cause.** `SlotCoverage` counted unconfirmed slots like confirmed ones.

**Fix.** It omits those that the confirmation will give up for newer rows.

**Cost.** `backup` waits until the slots are claimed. A backup that was already taken in this state restores as before.

**Test.** `SlotOwnerTest.unconfirmedOwnerDoesNotCoverSlotsOfWhichAnotherGroupHasNewerRows`.
