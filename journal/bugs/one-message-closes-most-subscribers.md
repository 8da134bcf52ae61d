# One large message closes subscribers that have nothing unread

**Found by** an independent test of the limits.

**How it shows.** At a gateway of 2 GiB, one message of 1 MB closed 301 of 400 subscribers before they got any of it.

**Cause.** All subscribers share the encoded message, but each `PushQueue` reserves its full size, and closes if that fails.

**Open.** No fix has been tried yet. A shared message should be reserved once, with a reference count, and each subscriber's backlog limited separately.

**Test.** `PushQueueTest.sharedMessageOverflowsNoEmptyQueue`, expected to fail.
