# Two processes of one witness split its groups

**Found by** an independent test of the core.

**How it showed.** Two processes started together, and each was superseded in some groups. Neither exited. After one was stopped, the other stayed out of the groups that it had lost, and `status` said that it was opening its volume.

**Cause.** `WitnessMember` exited only once it was superseded in all of its groups, and never restarted a superseded core.

**Fix.** The two processes are connected, and each sees which groups the other still serves (`SupersededGroups`). If both are superseded somewhere, the one with the lower instance id exits with 5.
A process that finds no twin in a group that it lost reopens its volume, and so rejoins as after a restart.

Restarting the cores after a random delay was rejected. While one group is down, a zombie and its replacement would displace each other in all other groups, and the zombie could win.

**Cost.** A group lacks its witness for 2 s after the twin has gone. Twins that reach their groups but not each other displace each other until one has all groups.

**Tests.** `ServerProcessTest.aWitnessThatIsSupersededInOneOfItsGroupsRejoinsOnceItsSuccessorIsGone` and `oneOfTwoWitnessProcessesThatSplitTheGroupsExitsAndTheOtherJoinsAll`.
