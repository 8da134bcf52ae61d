# A Celery group of 20,000 tasks exceeds the limit on subscriptions

**Found by** an independent test of job queues.

**How it shows.** Celery subscribes to one channel for each task. After about 18,900 it got `NOTAPPLIED overload`, from idle gateways of 1 GiB and of 2 GiB alike.

**Cause.** `Subscriptions` reserves from the connection's account for requests, which is capped at 8 MiB.

**Fix.** Beyond 64 KiB, subscriptions use an account that only the pool limits. One connection may take a third of the pool, which is about 200,000 of Celery's channels at 2 GiB. Beyond that the error is `ERR`, since no retry helps.

**Cost.** One subscriber can take that much from the other clients.

**Test.** `GatewayCommandsTest.connectionSubscribesTo25000Channels`.
