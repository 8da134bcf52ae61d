# A removed group's last view makes Lettuce's `KEYS` and failovers fail

**Found by** an independent test of a whole site.

**How it shows.** The leader of a removed group was stopped before its followers. From then on, Lettuce's `KEYS` was refused, and a call to another group's crashed leader could wait for its whole timeout.

**Cause.** The group's last view names a lost leader, and gossip keeps it until the whole cluster restarts. `LettuceReroutes` reads all views, and omits no lost leader unless each of their groups confirms that.

**Fix.** It ignores the groups that the file or the log has removed. Each group confirms its own omissions, so a group that is merely down does not prevent the others' either.

**Cost.** While such a group is down, Lettuce's `CLUSTER NODES` still takes 0.9 s.

**Test.** `LettuceReroutesTest.stoppedGroupDoesNotPreventTheOmissionOfALostLeader`.
