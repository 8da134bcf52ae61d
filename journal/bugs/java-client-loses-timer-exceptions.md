# The Java client lost the exceptions of its timers

- **Found by** an independent review of the code. No run has shown such an exception.
- **Cause:** Netty keeps a timer's exception in a future that nobody reads. Only the timer for deadlines was guarded, so a failed retry or probe would have shown as a timeout without a cause.
- **Fix:** `IoContext` logs the exception of every timer, and of the continuation that loads the slot map. The calls still end at their deadlines.
- **Cost:** one object for each timer.
- **Test:** `IoContextTest.exceptionOfATimerIsLogged`.
