# A retired name counts as an observer beside swapped volumes

**Found by** a second reading of [the argument](../observer-rounds.md), and shown on real processes. Beyond the fault bound; release 0.3.0 has it too.

**Symptom.** All five members of a group were rolled back. Of its observers, a retired name ran, and two current members that had missed the last write started on each other's volumes. The group recovered and served a stale value. With the two volumes in place, or without the retired name, it waited.

**Cause.** A process on a refused volume reports no membership, but counts if the latest reported one lists it. That was the retired name's own, so it counted too. The window closes once the retired process has copied a later log from a donor.

| Option | Verdict |
| --- | --- |
| Do not count a process that has refused its volume, or waits for a lock | **Chosen**, for the majority of its own group. It still counts towards that of all observers. |
| A donor reports the membership of the offered log, and does not count until it has verified it | Covers only swaps within the group. |
| Count such a process only if the membership lists every known name of the group | Depends on a current address file. |

**Cost.** With two groups, two swapped volumes and one stopped member block the other group's recovery. Their own group is then down too, as with three stopped members.

**Test.** `ObserverRoundTest.doesNotCountARetiredNameBesideObserversOnRefusedVolumes`.
