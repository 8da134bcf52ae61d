# Retired names completed the recovery of an old membership

**Found by** an independent test of the core. **Fixed** for several groups; a limit of the guarantees for one.

**Symptom.** `replace-member` had retired two names of a group of three. After a power cut, the third member returned on an old copy, and the scheduler also started the retired names.
They recovered the old membership, served an old value, and acknowledged writes that were lost later. Only one member was damaged. Declaring the retired names lost, as `status` advised, did the same in a group of five.

**Cause.** A recovery accepts an empty volume or a declaration for a minority of the seats in its log's membership. A retired name is such a seat for ever, and the fault bound does not count it.

**Fix.** No volume that takes part knows better, so the evidence must come from outside. A recovery with a declared or non-matching member now waits for the names that the address file [of any reporting process](outdated-address-file-recovers-old-membership.md) lists
beyond its membership, [also those of the original layout](returned-initial-name-is-not-awaited.md). It also [waits for the witness](detached-intact-volume.md), whose later position vetoes it.
Waiting in every recovery was rejected: a spare or retired name in the file would stop a plain cold start.

A template lists no names, and every file may be outdated. So such a recovery also waits until other groups have answered with their watermarks, which lie beyond the replacement.
They used to be asked for 5 s at most. Sending the successors' names with the answer was rejected: a neighbor that knows a name also has the later watermark, apart from the 5 s between two saves.
`force-recover` overrides a watermark, so it [does ask for the names](force-recover-misses-successor.md).

A single group has no neighbor, so there `replace-member` now waits until every other running member reports the new name from its address file. That rules out a template alone and a forgotten file.
Exempting groups with a witness was rejected, since the witness's disk is not trusted. So was resolving the template's names: a stopped pod has no DNS record, and a wildcard has one for every name.

**What remains.** In a single group, the files must be rolled back or edited after the replacement, or an earlier release must have made it. The recovery goes on if no intact witness takes part, no address file in it lists the successor, and no other group has a watermark beyond the replacement: there is none, or the power failed within 6 s of it.
That cannot be closed. In a second run there was no replacement, the power failed when the copy was taken, and one volume is lost. It must recover, and every running process has the same bytes and settings in both.
If every retired name runs on a volume that matches, the run is one of [copies of a whole group](copies-of-a-group-serve.md).

**Cost.** A recovery with a damaged member waits for a listed name that is no member, until it runs or is removed from the file. It also waits while all other groups are down or cut off. `status` says so.
A single group that has only a template needs an address file before a member gets a new name.

**Tests.** The scenarios `START_RETIRED_MEMBERS`, `START_RETIRED_MEMBERS_BEFORE_OTHER_GROUPS` and `RECOVER_BEFORE_OTHER_GROUPS`, the mutants `RECOVERY_IGNORES_ADDED_MEMBERS` and `RECOVERY_PRECEDES_OTHER_GROUPS`,
`NeighborDiscoveryTest` and `MemberReplacerTest`. `RetiredMembersTest` is expected to fail, and shows a single group whose files no longer list a successor, or never did.

**Outcome.** An empty volume no longer completes a recovery by itself, and every recovery hears the observers, so `RetiredMembersTest` passes. What remains needs outdated volumes in a majority of the seats.
In a cluster of one group that is a limit of the guarantees, and [fixed names would not remove it](../rebuilding-a-group.md#member-names).

**Several groups.** The observers saved a replacement only within 6 s, or later if the group could not reach them. `START_RETIRED_MEMBERS_ON_OLD_VOLUMES` lost a write in that window.
Now a leader admits a process to a data seat without a generation only after it has synced the latest membership at the observers. The condition is in the membership, so a new leader repeats the sync.
A recovery leaves such a seat absent. It never needs it: the seat matches no volume, and a majority must.

Delaying the promotion instead would have overlapped the sync with the copy. But a recovery with placeholders commits only through a promotion, and only a committed position may be synced, so that could deadlock.
A seat that `force-recover` left absent has no generation either, and so also waits for one sync. The mutant is `REPLACEMENT_IS_NOT_SYNCED`.
The two mutants of the address files now remove this sync too, since it would hide them.

**One group.** A retired process now marks its volume. Members send the committed membership to any process of their history that has no seat in it, and that saves the position, in the field for a witness's later position.
One such volume among the reporters refuses every recovery from an earlier log. That covers a member that was running at its replacement, and a lost machine that boots beside the group later.
Erasing the volume was rejected, since it may be the last copy after a further loss. Dropping its generations would only make it not match, and a declaration overrides that.
The position is committed, so the mark refuses no log that has all acknowledged writes. It costs one write, and no new format. The mutant is `RETIRED_VOLUME_IS_NOT_MARKED`.

A volume that no process has opened beside the group since, or a copy from before, cannot be marked: `RetiredMembersTest.retiredNamesDoNotServeOnTheirOldVolumes` is expected to fail.
