# A recovered group served the old rows of unverified slots that had moved

**Found by** an independent test of [the fix for unordered epochs](recovery-deletes-rows-of-unordered-epoch.md), which caused it, in two variants.

**How it showed.** A forced recovery undid a move of unverified slots. Each later leader of the recovered group served the old rows for 1 s, or for as long as the owner was down.
If two other groups were between release and acquisition of the slots, the first leader served them too. The resolution then deleted the acknowledged writes.

**Cause.** The confirmation kept such slots with the higher epoch, and held them only in its leader's memory. It kept them for another group's import, but held them only for another owner.

**Fix.** The confirmation's entry stores the slots in `DisputeRow`, each with the epoch in which it was last served, and a leader reads that before its first request.
One function, `StoredDisputes.findContestedSlots`, decides what a confirmation holds, when the hold ends, and what a resolution gives up. It counts owners, complete rows of a higher epoch, and imports whose source has released them.
Before, a resolution between release and acquisition kept the old rows, and the hold ended when a forced recovery left the newer rows without an owner.

**Rejected.** Ending the hold on the other owner's report alone: it may have moved the slots on.

**Cost.** One metadata row, which a leader of an earlier build ignores. A group with such slots surveys all groups each second.
After a resolution on the other owner, it serves only once every group has answered, or after its own `--resolve-disputes --lost-group`.

**Test.** `StoredDisputeTest`.
