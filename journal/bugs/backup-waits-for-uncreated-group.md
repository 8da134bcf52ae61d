# After one group of a pending addition was cancelled, no backup completed

**Found by** an independent test of the operator's tools.

**How it showed.** `backup` waited for the other group of that addition, which had never been started.

**Cause.** `ListedGroups` took a removed id as proof that every lower one exists.

**Fix.** A removed id that no log names lists no other group. The archiver replaces its backup once for such a removal, because it cannot know that the group never had slots.

**Cost.** Until the addition is finished or cancelled, each start of the archiver takes a backup.

**Test.** `ListedGroupsTest.aCancelledGroupDoesNotListTheRestOfItsAddition`.
