# A recovery did not wait for a successor with a name of the initial layout

**Found by** an independent test of the core.

**How it showed.** `replace-member` gave two seats of a group of three to new names, and later back. The third member started on a copy from in between, beside the two retired names.
They recovered the old membership and lost an acknowledged write, although every address file listed the successors.

**Cause.** The [wait for listed successors](retired-names-recover-old-membership.md) omitted the names of the layout.

**Fix.** A process reports all data members that its file lists. In a single group, `replace-member` also requires the files to list a returning initial name.

**Cost.** Each report carries these names. A recovery with a damaged member now also waits for a retired initial name that is still in a file, until it is removed, as the runbook prescribes. `status` says so.

**Tests.** `AddressBookTest.listsOnlyTheGroupsDataMembersOfTheFile`, and `MemberReplacerTest.waitsUntilTheMembersOfASingleGroupListAReturningInitialName`, in which the former command did not wait.
