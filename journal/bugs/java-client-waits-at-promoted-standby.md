# The Java client left calls at a paused leader that had just been the standby

**Found by** an independent test of the clients.

**How it showed.** The leadership moved to the standby, which was paused before the client's next `RJ.STANDBY`. The group served again after 0.2 s,
but a `SET` of 10 bytes took 5 s, and one of 300 kB ended after 10 s with `UnknownOutcomeException`.

**Cause.** The promoted connection also stayed a standby connection. After the next leader change it therefore still counted as current, and got the timeout of 5 s plus the upload time instead of 100 ms.

**Fix.** The promotion removes it from the standby connections.

**Cost.** If the standby redirects the calls instead of taking over, the client reconnects to it at its next refresh.

**Test.** `RejoinClientTest.leavesAPromotedStandbyThatIsPaused`.
