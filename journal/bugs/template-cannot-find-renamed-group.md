# With only an address template, commands could not find a group whose members were all renamed

**Found by** reading, while [`replace-member` with a template](replace-member-waits-with-template.md) was fixed.

**Symptom.** Once no process with one of a group's initial names ran, commands reported the serving group as unavailable.

**Cause.** A template resolves names, but cannot list them. `StatusCollector` learned the new names only from a membership that a known name reports.

**Fix.** If no known process of a group answers, it also asks the member indexes below three times the group size. If none of those answers, it asks the first eight groups for the names that gossip has spread.
`status` of the whole cluster and `force-recover` [ask all groups](force-recover-misses-successor.md).

**What remains.** If none of the groups that are asked has a witness or a member with such an index, the command needs an address file. It then knows no running process, and a search would take 100,000 lookups for each group.
In a cluster of one group, `replace-member` already requires that file of the members.

A wider search would only move the limit, and add lookups to every poll of a cluster that is down. Refusing high indexes in `replace-member` would break a documented use.

**Cost.** Twice the group size in further requests for each silent group. If the address file lacks one of its initial names, also the status of up to eight groups.

**Test.** `MemberReplacerTest.findsARenamedGroupThroughTheAddressTemplateAlone` and `findsAGroupWithHighMemberIndexesThroughAnotherGroup`. `findsAGroupWithHighMemberIndexesThroughTheAddressTemplateAlone` is expected to fail.
