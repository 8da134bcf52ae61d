# The rebuild of a group that has replaced a member is refused

**Found by** an independent test of the core.

**How it shows.** All volumes were lost, and the members ran on empty ones. `force-recover --empty` said that the group may be serving, because a retired name gave no status. No message named `--lost-member`.

**Cause.** Without any membership, the initial names count as the members.

**Open.** No fix has been tried yet. The names could come from the address file or from other groups' gossip.

**Test.** `GroupRebuildTest.doesNotWaitForANameThatTheAddressFileHasRetired` is expected to fail.
