# With only an address template, commands could not find a group whose members were all renamed

**Found by** reading, while [`replace-member` with a template](replace-member-waits-with-template.md) was fixed.

**Symptom.** Once no process with one of a group's initial names ran, commands reported the serving group as unavailable.

**Cause.** A template resolves names, but cannot list them. `StatusCollector` learned the new names only from a membership that a known name reports.

**Fix.** If no known process of a group answers, it also asks the member indexes below three times the group size. `status` of the whole cluster and `force-recover` [ask the other groups](force-recover-misses-successor.md) too. Otherwise a higher index needs an address file.

**Cost.** Twice the group size in further requests for each silent group.

**Test.** `MemberReplacerTest.findsARenamedGroupThroughTheAddressTemplateAlone`. `findsAGroupWithHighMemberIndexesThroughTheAddressTemplateAlone` is expected to fail.
