# Three damaged members lose a write whose intact volume is attached nowhere

**Found by** reading the recovery rules, and reproduced in the simulator. **Partly fixed.**

**Symptom.** A write is on A, B, C and the witness. B and C return from snapshots, and A starts on an empty volume or is declared lost, while its intact volume is not attached.
Three volumes match, so the group recovers without the write.

**Cause.** Only the witness knows of the write. A recovery with every data member did not wait for it, so a witness that started a moment late could not object.

**Fix.** If a member is declared lost or runs on a volume that does not match, the recovery waits for each witness that votes. A write that is acknowledged while the witness votes is on four data
members, or on three and the witness. So if that witness is intact, three damaged members can no longer lose the write unnoticed in such a recovery.
If every volume matches, the recovery waits for the witness too, but only for `timing.witness_delay` (3 s). Three recent copies used to pass if the witness started a moment after them.

**What remains, and why.**

- *The witness is damaged too, or the group has none.* Compare two runs. In one, the write happened and B, C and the witness were rolled back to the moment before. In the other, the power failed
  at that moment and only A's volume is gone. Every running process has the same bytes in both. The second is within the fault bound and must recover, so the first does too.
  Only state outside the group can differ: other groups' watermarks and a client's are checked, but they are learned lazily.
- *The witness was `ABSENT` at the write.* Three data members are then a quorum, and the witness's intact volume holds no later position. The same two runs cannot be told apart.
  This page and the guarantees first claimed that an intact witness always shows the loss. An independent test of the core disproved that with real processes.
- *All three are recent copies that match, and the witness stays down for longer than that.* This equals a plain power cut that the witness did not survive, after which five intact volumes must recover.

**Failed attempts.** Each was built and run in the simulator. The named tests are in `UnwitnessedWriteTest`.

| Attempt | Result |
| --- | --- |
| The quorum stays four while the witness is `ABSENT`. | The write is no longer acknowledged, but neither is any other with two members and the witness down. `threeMembersServeAndRecoverWhileTheWitnessIsAbsent` and the scenario `RETURN_WITNESS_BEFORE_VOTER_STALLS` fail. |
| A write needs four copies as long as four members vote. | The leader demotes D and E, and then acknowledges the write on three. It is lost as before. |
| Every recovery waits for the witness without a timeout. | It closes the third case, but five intact volumes stay down. `intactVolumesRecoverWhileTheWitnessIsDown` fails, and so do four scenarios with a hung witness. |
| A write is acknowledged only after another group has stored its position. | With several groups it closes all three cases. But a healthy group that reaches no other group acknowledges nothing: `acknowledgesWritesWithoutTheWitnessAndOtherGroups` and five scenarios fail, such as `RECOVER_BEFORE_OTHER_GROUPS`. |

The last attempt covered only the consensus core, with the simulator's registry as the other groups. The server's side, a peer message and a durable store for positions, was not built.
Nor was a variant that acknowledges after a timeout, which would protect the writes made while another group answers.

**A second reading** confirmed the first two arguments for a single group, and refuted three details:

- Other groups' watermarks were checked only if those groups happened to run. A recovery with a damaged member now waits for them, so with several groups only the writes of the last 6 s are exposed.
- A witness that was a learner in the best log was not awaited, although it may have become a voter since. It is now. One that is `ABSENT` there is not, by choice: it may have been down for months.
- An intact volume that was attached later [could lose its data to a snapshot](snapshot-replaces-committed-entries.md).

`status` tells the operator to look for the volume first. If it is attached later, it is refused or its entries are set aside.

**Cost.** A group with a lost or empty volume and no leader stays down until its witness starts somewhere, on an empty volume if need be, and until other groups answer.
Any other recovery takes 3 s longer if a witness is down and not yet `ABSENT`.

**Tests.** The scenario `START_WITNESS_AFTER_THREE_DAMAGED_HOLDERS` and the mutant `RECOVERY_PRECEDES_WITNESS_VETO`. `DetachedVolumeTest` is expected to fail, and shows the first remaining case.
`UnwitnessedWriteTest` covers the bounded wait. Its expected failures show the other two cases, and a write after the last watermark.

**Outcome.** An empty volume now counts only beside a matching witness voter or a declaration, which closes the case of the `ABSENT` witness and of groups without one.
The argument above was wrong in one step: the second run need not recover *unattended*. A rolled-back witness was [closed later](rolled-back-witness-loses-write.md). Three matching copies remain, as a [limit](../../docs/guarantees.md#limits).
See [outside evidence](../outside-evidence.md).

The observers now [save in turn](../observer-rounds.md#what-observers-cannot-prevent), which shortens the exposed interval from 6 s to 2 s.
