# A gateway's planned stop lost Celery tasks

**Found by** an independent test of the gateway.

**How it showed.** A task that was enqueued just after the signal never ran. The worker's `BRPOP` took it, and the worker could not record it, because its idle connections and the port were already closed.

**Cause.** A blocked command ended only with its connection, which stayed open for up to 1 s.

**Fix.** The stop has two phases. In the first, `BlockingAttempts` lets no attempt start, while the port and all connections stay open. It ends 500 ms after the last element was delivered. The second is the drain as before, and ends the blocked commands.
Blocked connections stay open in the first phase, since a worker would reconnect at once, but they give up their position among the waiters.
A replica needs no first phase: it drains only after its leadership has moved, and its blocked clients get `MOVED`.

**Cost.** The stop of a gateway with busy workers takes 500 ms longer, within the same deadline. A worker that needs longer than that to record a job can still drop it, as in a crash. Each attempt takes one lock twice.

**Test.** `StopLoad` in the simulator's profile `BLOCKING`, with two mutants in `BlockingMutationTest`; `BlockingCommandsTest`.
