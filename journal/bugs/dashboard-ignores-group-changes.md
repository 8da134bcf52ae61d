# A running dashboard ignored added and removed groups

**Found by** an independent test of the dashboard in a browser.

**How it showed.** After `add-groups`, a move to the new group and the kill of three of its members, the page showed "3 of 3" and no problem. A removed group stayed "unavailable".

**Cause.** An `AdminClient` has the layout of its start.

**Fix.** The dashboard rereads `group-changes` for each survey. The archiver already did. The other commands act on the groups that they selected at their start, and name them.

**Cost.** One read of a small file each second.

**Test.** `DashboardServerTest.followsAddedAndRemovedGroups`, in a browser.
