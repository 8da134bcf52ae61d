# A Celery group of 20,000 tasks exceeds the limit on subscriptions

**Found by** an independent test of job queues.

**How it shows.** Celery subscribes to one channel for each task. After about 18,900 it got `NOTAPPLIED overload`, from idle gateways of 1 GiB and of 2 GiB alike.

**Cause.** `Subscriptions` reserves from the connection's account for requests, which is capped at 8 MiB.

**Open.** No fix has been tried yet. Subscriptions need an account that grows with the memory for clients, and a permanent refusal should be an `ERR`.

**Test.** `GatewayCommandsTest.connectionSubscribesTo25000Channels`, expected to fail.
