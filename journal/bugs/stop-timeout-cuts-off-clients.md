# A planned stop ended after 10 s, while a client was still taking its replies

**Found by** a rerun of the [long pipeline](redis-py-repeats-long-pipeline.md) after its fix, with 600,000 `INCR`s.

**How it showed.** In 10 of 10 stops the process exited with code 4 after 10 to 11 s. In 2, redis-py lost its connection, after which it repeats the whole pipeline.
19 runs in which the client read faster showed nothing, which hid the cause at first.

**Cause.** The shutdown hook halts the JVM after 10 s, for a hung disk. That included the wait for clients, which may take 62 s. The tests of that wait ran without the hook.
The systemd unit and the Kubernetes manifest sent SIGKILL after 15 s.

**Fix.** The wait for clients, which has its own timeout, does not count towards the 10 s. The unit and the manifest allow 75 s.

**Cost.** A stop with a slow client takes as long as the manual says. Existing deployments must raise their own grace period.

**Test.** `SlowPipelineTest.stopWaitsForAPipelineBeyondTheStopTimeout`.
