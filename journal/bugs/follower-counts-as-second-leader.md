# A standby that never led counts as a second leader

- **Found by** an independent test of the [limit on resends](router-replies-exhaust-heap.md).
- **Symptom:** all members were killed, the standby 0.6 s after the leader, and restarted. A write in flight got `UNKNOWNOUTCOME` at once, although the gateway's timeout was 60 s. With 0.3.0 it got its result.
- **Cause:** a router counts every server that closes a connection with the call in flight, also one that only held it for an election.
- **Fix:** a replica pushes `serving` before it executes the first request of a router's connection, and the router counts only such servers.
- **Cost:** one push for each connection. A leader of 0.3.0 sends none, so during an upgrade its end does not count.
- **Test:** `RejoinClientTest.endOfAServerThatNeverLedDoesNotFailTheCallThatItHeld`.
