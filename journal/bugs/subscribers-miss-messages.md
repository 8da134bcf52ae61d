# Subscribers missed acknowledged messages on an open connection

**Found by** an independent test on real processes, without any fault.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A message of 900 KB, or a burst of 2,000 small ones, was sent only in part, and nothing followed. | If the socket took a pass's whole output at once, only queued replies requested another pass. | Queued pushes do too. | `ClientPortTest.sendsAPushThatExceedsOnePass` |
| `PUBLISH` at a group without slots was acknowledged and never delivered. | Subscribers' processes read only the owners of slots. | The command fails there. It checks the ownership of its own log entry, so it cannot race with the release of the last slot. | `PublishOwnershipTest` |

A redirection was not built: the command has no slot, and a script or transaction that contains it may have none either.
