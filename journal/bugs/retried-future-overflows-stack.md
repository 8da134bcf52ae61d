# A retried future could overflow the caller's stack

**Found by** the project's own `RejoinClientTest.refusedFuturesCanBeRetriedWithoutRecursion`, which hung once on a busy machine.

**How it showed.** A dependent action retried each refused call. In an interpreted JVM on one core, 1 of 300 runs ended with a `StackOverflowError` after 1,242 retries.
`CompletableFuture` stored the error in a stage that nobody read, so the retries stopped silently.

**Cause.** Every 31st refusal is deferred to the I/O thread, to unwind the stack. Waking that thread could preempt the caller. The future had then failed before the caller
added its action, which ran on the same stack. The scheduler repeated that for many deferrals in a row.

**Wrong guess.** The [change for closed clients](java-client-api-gaps.md) had just touched this code, but leaves an open client's path as it was.

**Fix.** The I/O thread takes a deferred refusal after 1 ms, unless other calls wake it earlier. In 300 such runs, every retry left the caller's thread at the first deferral.
A caller that is suspended for longer recurses 30 more times; an overflow takes about 40 such suspensions in a row.

**Cost.** Every 31st refusal of a thread takes 1 ms longer.

**Test.** `RejoinClientTest.deferredRefusalLeavesItsCallerTimeToAddADependentAction`.
