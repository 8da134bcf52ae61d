# After every member had been renamed, a cold restart left the groups without links

**Found by** an independent test of recovery.

**Symptom.** Each group was healthy, but answered the other's keys with `NOTAPPLIED no address of group 1 is known`, for good.

**Cause.** Views live in memory. Without one, `Topology` knew only the layout's names, although the address file listed the new ones.

**Fix.** `MemberDirectory` lists a group's replacement names, and gossip dials all of them for a seat until a view names its holder. A link that reached
another seat's holder is then redialed, so that watermarks go where a coordinator asks for them. A template cannot list names, so each replica
saves the replacement names of its views in the file `member-names`.

**Cost.** One new file on the volumes of clusters that have used `replace-member`, which earlier builds ignore. More failed dials until the first view.

**Tests.** `NeighborDiscoveryTest`: `linksGroupsWhoseMembersWereAllRenamedAndReportsToEachSeat` and `savesReplacementNamesAndKeepsThemUntilTheirGroupHasAView`.
