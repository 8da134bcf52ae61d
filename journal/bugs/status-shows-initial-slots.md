# `status` showed the initial slots of a group that did not answer

**Found by** reading the code, and reproduced in process.

**Symptom.** After a move, a stopped group was listed with the slots that it had at `init`. So was one whose only running replica had an empty volume.

**Cause.** The layout was the fallback for a missing report, and an empty store reports the layout's slots too.

**Fix.** The slots are `unknown` unless a data member with a log has answered.

**Cost.** One more value of `slots` in `status --json`.

**Test.** `SlotOperationsTest.statusShowsNoSlotsThatOnlyTheLayoutOrAnEmptyVolumeGives`.
