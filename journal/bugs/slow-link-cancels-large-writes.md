# A gateway cancelled large writes to a healthy group over a slow link

- **Found by** an independent test of the [fix for a stopped group](stopped-group-fills-gateway.md), before its release.
- **Symptom:** eight clients wrote 6 MiB each through a gateway of 512 MiB, over 100 Mbit/s. A third of the writes got `UNKNOWNOUTCOME` within 1.6 s. With 0.3.0, all succeeded within 5 s.
- **Cause:** an upload of over 1 s made the group count as stalled.
- **Fix:** the router already probes the followers of a silent leader. A redirection to that leader now counts as progress, if a connection to it is established.
  The progress of the upload was rejected as evidence: socket buffers hide it, and the retries for a group without a quorum have it too.
- **Cost:** requests keep their memory, as in 0.3.0, while the followers accept a leader that does not answer this gateway's established connection.
- **Test:** `RoutingEngineTest.groupIsNotStalledWhileAFollowerNamesItsSlowLeader`.
