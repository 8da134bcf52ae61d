# Lettuce failed applied writes when the leadership returned to a recent leader

**Found by** an independent test of the clients.

**How it showed.** Two members took turns as leader every 3 s. In two runs of about 32 transfers, 19 and 6 `INCR`s failed with "Connection closed". All had been applied.

**Cause.** `CLUSTER NODES` omitted a former leader from 2 to 60 s after the change, although it runs and may lead again. Lettuce follows `MOVED` to it, gets a topology without it, and closes the connection.

**Fix.** A replica that was asked for `CLUSTER NODES` in the last minute dials the recent former leaders once a second, and lists those that complete a gossip handshake. Publishing that in the group's view was rejected: it needs a format that earlier builds cannot read.

**Cost and limits.** Up to 16 short connections a second at such a replica. Further former leaders are omitted as before, and so is every one in a replica's first reply after a minute without a request. The manual's periodic refresh avoids the latter.

**Test.** `TopologyRepliesTest.listsAFormerLeaderOnlyIfItStillRuns`. The reproduction with Lettuce had no failed call in one run, and 4 on ad7e6fde.
