# The rebuild of a group that has replaced a member is refused

**Found by** an independent test of the core.

**How it shows.** All volumes were lost, and the members ran on empty ones. `force-recover --empty` said that the group may be serving, because a retired name gave no status. No message named `--lost-member`.

**Cause.** Without any membership, the initial names count as the members.

**Fix.** An initial name without an address counts as replaced by a further name that the address file lists, or that answers. `status` and the seats of the base log use the same names.
A name that is merely missing from the file still counts. So does a retired one that a template resolves, since nothing tells it from a stopped member; the refusal now names `--lost-member`.

**Cost.** None.

**Test.** `GroupRebuildTest.doesNotWaitForANameThatTheAddressFileHasRetired`.
Its `doesNotWaitForARetiredNameThatTheAddressTemplateResolves` is expected to fail.
