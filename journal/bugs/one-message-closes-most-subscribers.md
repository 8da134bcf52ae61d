# One large message closes subscribers that have nothing unread

**Found by** an independent test of the limits.

**How it shows.** At a gateway of 2 GiB, one message of 1 MB closed 301 of 400 subscribers before they got any of it.

**Cause.** All subscribers share the encoded message, but each `PushQueue` reserves its full size, and closes if that fails.

**Fix.** A `PushMessage` counts its references, and is reserved once while it has any. A queue reserves only its references. The size of its backlog is still limited by a connection's share, so a subscriber that falls behind is closed as before.

**Cost.** An uncontended lock for each subscriber and message; not measured. A connection's memory in `CLIENT LIST` omits its unsent messages.

**Tests.** `PushQueueTest.sharedMessageOverflowsNoEmptyQueue` and `backlogsOfDistinctMessagesStayWithinTheBudget`.
