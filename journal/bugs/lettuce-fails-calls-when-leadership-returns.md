# Lettuce fails applied writes when the leadership returns to a recent leader

**Found by** an independent test of the clients.

**How it showed.** Two members took turns as leader every 3 s. In two runs of about 32 transfers, 19 and 6 `INCR`s failed with "Connection closed". All had been applied.

**Cause.** `CLUSTER NODES` omits a former leader from 2 to 60 s after the change, although it runs and may lead again. Lettuce follows `MOVED` to it, gets a topology without it, and closes the connection.

**Open.** No fix has been tried. The omission is needed only while the process is stopping or unreachable, but a gossiped view does not say that.

**Test.** `TopologyRepliesTest.listsAFormerLeaderThatStillRuns`, expected to fail. It checks the reply, and does not run Lettuce.
