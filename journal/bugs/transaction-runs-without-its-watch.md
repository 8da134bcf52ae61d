# A transaction could commit without one of its watches

**Found by** a review of the [fix for lost watches](redis-py-watch-loses-updates.md), and shown on the front end in process.

**How it showed.**
- Of two `WATCH` commands, one was redirected and one accepted. `EXEC` committed with only the second as its guard. A library that follows the redirection reports no error for the first.
- A watched slot moved to another group. The commands after `MULTI` got `MOVED`, and `EXEC` got `EXECABORT`. A library that follows those repeats the transaction where it watches nothing.

**Cause.** A watch set knew only the commands that were executed. And the interpreter redirects a queued command at once, so the router, which turns a watched transaction's redirection into nil, never saw it.

**Fix.** A watch set counts its commands, and `EXEC` aborts unless all were executed. In a watched transaction, a command for another group is queued, and `EXEC` replies nil.
A transaction whose only `WATCH` went to another group still runs: a pooled connection's next user must not get nil for an unwatched transaction.

The opposite mistake was found by an independent test of the clients: a `WATCH` that a follower had redirected aborted the next transaction on redis-py's pooled connection, although that one watched nothing.
A connection now forgets its refused watches at that library's next call, unless one was executed.

**Cost.** A `WATCH` that is repeated after an error, without `UNWATCH`, aborts one transaction needlessly.

**Tests.** `TransactionTest.abortsIfOneOfTwoWatchesWasRefused`, `abortsIfAnEarlierWatchWasRedirectedToAnotherLeader`, `abortsInsteadOfRedirectingAQueuedCommand` and `redisPyCallAfterARedirectedWatchIsNotAborted`.
