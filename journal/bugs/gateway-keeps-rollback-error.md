# A gateway replied `ROLLEDBACK` until it restarted

**How it shows.** All volumes of a group are restored from earlier copies, and the group serves again. A gateway that has seen the lost writes replies `ROLLEDBACK` for that group.

**Cause.** Its watermark passes only a log that has the entry, or a forced recovery's later history. `force-recover --accept-data-loss` changes nothing in a group that serves.

**Fix.** The administrator's `RJ.ACCEPTLOSS` clears a gateway's watermarks, and keeps its connections. Accepting the loss unasked would hide it from the applications.
A first form left the connections to the replicas as they were, and those that had checked the old watermark went on failing, in most native runs of the test. Each now renews its session before its next call.
An independent test then found that a later rollback went unnoticed: a replica did not push a position again that it had already sent. A renewed session now restarts the pushes (`HandshakeTest.pushesAnUnchangedPositionAgainInANewSession`).

**Rejected on paper.** A forced recovery of the serving group would reach every client, but makes the other members copy its data again. An acceptance that is stored in the group needs a time that clients keep
in their watermarks, since a later rollback must not pass. Neither ends the error for a slot's lower epoch.

**Test.** `GatewayProcessTest.rolledBackGroupIsServedOnceTheOperatorAcceptsTheLoss`. It expected `force-recover` to be that command.
