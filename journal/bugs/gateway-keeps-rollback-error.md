# A gateway replies `ROLLEDBACK` until it restarts

**How it shows.** All volumes of a group are restored from earlier copies, and the group serves again. A gateway that has seen the lost writes replies `ROLLEDBACK` for that group.

**Cause.** Its watermark passes only a log that has the entry, or a forced recovery's later history. `force-recover --accept-data-loss` changes nothing in a group that serves.

**Open.** No command accepts the loss, so the operator must restart each gateway. Accepting it unasked would hide it from the applications.

**Test.** `GatewayProcessTest.rolledBackGroupIsServedOnceTheOperatorAcceptsTheLoss`, expected to fail.
