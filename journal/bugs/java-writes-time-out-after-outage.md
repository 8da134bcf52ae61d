# After an outage under load, the Java client's new writes time out

**Found by** an independent test of overloads.

**How it shows.** With 32 clients at three quarters of the top rate, a group was down for 12 s. Writes that began up to 20 s after its recovery still timed out instead of being refused. That showed in two of four runs.

**Cause.** It is inferred from the code, not profiled. A connection sends its oldest call first, however near its deadline, so the leader works on calls that expire before their replies. Retries also reorder the tokens, which makes their lookup slower.

**Fix.** Three parts, of which the first is in the router protocol.

- *A start deadline travels with each call.* `RJ.DEADLINE` gives it for the following requests, and is repeated when it is a sixteenth of the remaining time out of date. The leader refuses a request that it could not start by then, and the client one that it could not send.
  A gateway's deadline is its timeout. The Java client's is at three quarters of it: with none to spare, each call of a long queue starts just in time to be answered too late. A call that has waited for a leader, and not for other calls, gets a new deadline instead.
- *A missed deadline starts the shedding.* The detector knew only backlogs that grow, and that of an outage shrinks. The answered calls must be [slow too](missed-deadline-starts-shedding.md).
- *An overloaded class queues at most 2 s of its own throughput.* The limit used to follow the lowest latency, which other clients' backlogs inflate, and slow writes could fill the share of fast reads. That also made writes time out after a leader change at twice the top rate.

The deadline is on the client's monotonic clock. The leader takes the lowest offset that any report has shown, and lets it rise by 0.1% for drift. Counting from the handshake, as `RJ.ELAPSED` does, was rejected: a pause of the client there would shorten every later deadline.

**Cost.** A call that has been queued for three quarters of its timeout is refused, although it might have succeeded. A busy connection sends about two more requests a second, and one whose calls alternate between timeouts one for each call. A request can start late by the shortest transit time.

**Measured** with 32 clients at 45,000 calls/s and an outage of 12 s, on the JVM, with all processes on four contended cores. Of the writes that began over 10 s after the recovery, 46,580 of 337,500 timed out before, in one run. Afterwards fewer than 1% did, in two runs.

**What remains.** In those runs, up to 45% of the writes of the first seconds after the recovery still timed out, and all writes succeeded again only after 15 to 22 s. The restarted leader left connections silent for over 5 s, so the clients reconnected, and many refusals became unknown outcomes.
Giving a call a new token after each refusal, so that the leader need not look up reordered ones, showed no gain in one run, and was removed. A keepalive for every busy connection was not tried: it would also keep one whose oldest request hangs on a disk. This has no test, since it needs a starved leader.

**Tests.** `StartDeadlineTest`, `LoadShedderTest.backlogOfAnOutageIsShedOnceItFailsACall` and `boundsTheDelayOfWritesAtALeaderThatWasAlreadyOverloaded`, and `PromiseConflictsTest.largeWritesAreRefusedInAnOverloadBeforeTheirTimeout`.
