# A forced recovery during a dispute served the older copy and deleted the newer

**Found by** an independent test of forced recoveries, in two variants.

**How it showed.** Two groups held the same slots after a `--lost-group`. The one with the newest rows was force-recovered with all its entries. It redirected clients to the other, and deleted its rows.
In one variant, two `--lost-group` steps had started the same generation, because a restart had emptied gossip. In the other, release 0.1.0 had made the step, and started no generation.

**Cause.** A higher epoch in the same generation counted as proof that its owner continues the rows. Groups that cannot reach each other choose epochs and generations independently, so it proves nothing.

**Fix.** The evidence is positive, and is bit 15 of the epoch, so moves pass it on without a new format. A claim or confirmation sets it only if the slots had it, no lost group was skipped and no other owner remains.
An epoch before any claim or confirmation is verified too. Every path that gives up rows now checks it:

| Path | With an unverified epoch |
| --- | --- |
| A confirmation yields to a higher epoch | Only if each group that reports one had no copy at this group's last survey, or nobody would serve the slots. Otherwise both hold them, also if both are recovered at once. |
| A source deletes released or yielded rows after a survey or a claim | It retains them. Before, it also deleted those of a returned group whose slots 0.1.0 had claimed. |
| A target answers `ACQUIRED` | Only in the epoch of that move, or if it has moved the slots on. Before, its own claim in the same generation sufficed. |
| A recovered target deletes a complete import that another owner supersedes | It retains the rows, unless the source never released them. |
| `--resolve-disputes`, and a restore | Unchanged: the operator has chosen the copy, and a restore leaves the backup. |

**Rejected.** Announcing each generation to the other groups fails if those are lost too, and does not cover 0.1.0. The record of non-owners alone does not follow the slots through a move.

**Cost.** Slots stay unverified until a restore. A forced recovery that undoes their move or their resolution then needs `--resolve-disputes`.
An earlier build does not recognize a verified claim, so a feed consumer that it serves during a rolling upgrade waits instead of getting `CURSORINVALID`.
A confirmation by an earlier build keeps the bit if this release has set it before.

**Tests.** In `ReturnedGroupTest`, from `recoveryHoldsSlotsThatAnEarlierClaimHasInTheSameGeneration` to `sourceRetainsReleasedRowsThatItsTargetHasClaimedInTheSameGeneration`.
`SlotOwnerTest.administratorKeepsTheCopyOfTheReturnedGroupEvenIfTheClaimantIsRecovered` now expects the dispute and a second resolution instead of a redirect.
