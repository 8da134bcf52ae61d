# A returned claimant kept serving slots that were confirmed without it

**Found by** reading the code, and reproduced in process.

**Symptom.** It returned old values for as long as it ran, although it reached the later owner. That owner refused the slots, even after `--resolve-disputes --lost-group`.

**Cause.** An adoption superseded any lower epoch without one, also that of a later confirmation which knew nothing of it. `DisputeMonitor` kept the last report of a group that a resolution had given up.

**Fix.** An adoption supersedes no confirmed epoch of a generation above 0. A resolution discards the reports of its lost groups.

**Cost.** In those cases neither group serves the slots until a resolution. The group with the higher epoch still serves for about 1 s, until its first poll.

**Test.** `ReturnedGroupTest.returnedClaimantHoldsSlotsThatWereConfirmedWithoutIt` and `resolutionEndsADisputeThatTheLostGroupHadReported`.
