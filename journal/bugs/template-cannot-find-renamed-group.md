# With only an address template, commands cannot find a group whose members were all renamed

**Found by** reading, while [`replace-member` with a template](replace-member-waits-with-template.md) was fixed.

**How it shows.** Once no process with one of a group's initial names runs, `status` reports the serving group as unavailable.

**Cause.** A template resolves names, but cannot list them. `StatusCollector` learns the new names only from a membership that a known name reports.

**Partly fixed.** `status` of the whole cluster and `force-recover` [ask the other groups](force-recover-misses-successor.md) for the names. For a single group and for other commands, list the new names in an address file, as the runbook says.

**Test.** `MemberReplacerTest.findsARenamedGroupThroughTheAddressTemplateAlone`, expected to fail.
