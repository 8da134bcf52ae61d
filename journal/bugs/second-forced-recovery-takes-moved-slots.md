# A group that was forced a second time served old rows of slots that had moved

**Found by** an independent test of the operator's tools.

**Symptom.** A group that had claimed slots was recovered from a volume before the claim, and moved them away. After a second recovery from its better volume, it served them again, and the intact owner refused them.

**Cause.** Since the fix for [recovered-claimant-yields-to-returned-group](recovered-claimant-yields-to-returned-group.md), a confirmed owner with a lower epoch counted as a returned lost group. The epochs of sibling histories have no order.

**Fix.** A group records without which groups it has started each generation of epochs. Its confirmation yields to a lower epoch that follows a recovery, if that owner is not among them, and retains its rows.
Otherwise, if both epochs follow a recovery, both groups hold the slots, the confirming one at once. A first attempt without the record only held the slots.

**Cost.** One row for each step with `--lost-group`. In a restored cluster, a recovered claimant no longer serves slots of which a returned group has a copy.
A claim by an earlier release had no record, so such a claimant [yielded to a returned group](earlier-claimant-yields-to-returned-group.md). That fix has replaced the record.

**Test.** The two tests `ReturnedGroupTest.groupThatIsForcedFrom...`, and `recoveredClaimantHoldsSlotsThatALostGroupHadConfirmed`.
