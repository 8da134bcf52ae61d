# A namespace's subscriber missed the messages of other groups

**Found by** an independent test of the gateway.

**How it showed.** A client outside the namespace published to its stored channel, at a replica of another group or from a script on another slot. The subscriber got nothing, and stayed connected.

**Cause.** A namespace's gateway reads only the owner of its slot, but any group could log a `PUBLISH`.

**Fix.** A channel that starts with `{NAME}:0:` is a key of `PUBLISH`, so the existing routing redirects or refuses it.
Reading all groups was rejected: the outage of any group would then fail a namespace's subscriptions, and each such gateway would poll hundreds of groups.

**Cost.** A script or transaction cannot publish to the namespace of another slot. Replicas of 0.3.0 accept such a message until they are upgraded.

**Test.** `SubscriptionTest.messageForANamespaceIsAcceptedOnlyInItsSlot`.
