# Two processes of one witness split its groups

**Found by** an independent test of the core.

**How it showed.** Two processes started together, and each was superseded in some groups. Neither exited. After one was stopped, the other stayed out of the groups that it had lost, and `status` said that it was opening its volume.

**Cause.** `WitnessMember` exits only once it is superseded in all of its groups, and never restarts a superseded core.

**Open.** No fix has been tried yet. A restart of the remaining process makes it rejoin.

**Test.** `ServerProcessTest.aWitnessThatIsSupersededInOneOfItsGroupsExitsOrRejoins`, expected to fail.
