# A timer's exception silently cancelled the timer

**Found by** an independent review of the code.

**How it showed.** Only by reading: one exception in `ConsensusNetwork.checkLinks` would have ended the replacement of silent connections, in a process that stayed ready.

**Cause.** Netty stores the exception in the timer's future, which nobody reads. Only `NettyTaskLoop` reported it.

**Fix.** Every event loop of a server is a `FailStopEventLoop`, which passes it to the uncaught exception handler. The Java client's own event loops are unchanged.

**Cost.** One more small object for each timer. Such an exception now ends the process.

**Test.** `FailStopEventLoopTest`.
