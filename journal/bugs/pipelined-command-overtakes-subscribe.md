# A command overtook the subscription before it

**Found by** an independent test of recorded histories.

**How it showed.** A connection pipelined `SUBSCRIBE` and `PUBLISH`, and did not get its own message.

**Cause.** A subscription waited for the earlier commands, but later ones started at once.

**Fix.** The commands that subscribe and unsubscribe are barriers: the connection decodes nothing behind one until it has its reply.

**Cost.** The commands behind a subscription wait for its confirmation, for up to 10 s if a group is down.

**Test.** `SubscriptionTest.commandBehindASubscriptionWaitsForIt`.
