# A standby that never led counts as a second leader

- **Found by** an independent test of the [limit on resends](router-replies-exhaust-heap.md).
- **Symptom:** all members were killed, the standby 0.6 s after the leader, and restarted. A write in flight got `UNKNOWNOUTCOME` at once, although the gateway's timeout was 60 s. With 0.3.0 it got its result.
- **Cause:** a router counts every server that closes a connection with the call in flight, also one that only held it for an election.
- **Open.** No fix has been tried yet. A standby could push the start of its session before it executes held calls, and the router count only such servers.
- **Test:** `RejoinClientTest.endOfAServerThatNeverLedDoesNotFailTheCallThatItHeld`, an expected failure.
