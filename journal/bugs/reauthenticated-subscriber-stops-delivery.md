# A subscriber's `AUTH` stopped the deliveries of its process

**Found by** an independent test of the gateway.

**How it showed.** A gateway's first subscriber sent `AUTH` with the new password of a rotation. Once the old one was removed, no subscriber of that gateway got a message, and none was closed.

**Cause.** The hub reads the groups with one subscriber's password, and remembered the one of its first subscription.

**Fix.** The hub compares its password with the subscribers' current ones, once a second. If the replicas reject it anyway, because they have a newer file of hashes, the subscribers with that password are closed, and the hub takes another's.

**Cost.** None.

**Test.** `SubscriptionTest.deliveriesSurviveAPasswordRotation`. `subscriberThatReturnsWithARejectedPasswordStallsNoOther` has files of hashes that differ, but passed once without the change below, since the stall ends by chance.
An independent test found that a closed subscriber was usually back before the next comparison, which kept the rejected password in use, for over 45 s in one run. A rejection now forces the change.
