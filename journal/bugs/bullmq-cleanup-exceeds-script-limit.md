# BullMQ fails successful jobs when it must delete a large history

**Found by** an independent test of job queues.

**How it shows.** A queue had 150,000 completed jobs when a worker started with `removeOnComplete: {count: 1000}`. Each new job ran, but ended as failed. With 60,000 it worked.

**Cause.** The script that completes a job also deletes all excess jobs. It exceeds the fixed limit on a script's work and is rolled back, so the next job meets the same history.

**Open.** No fix has been tried yet. An operator should be able to raise the limits on a script's work and written bytes. A longer script also needs [routers that wait for it](slow-command-blocks-gateway-clients.md).

**Test.** `ScriptTest.scriptDeletesAHistoryOf150000Jobs`, expected to fail.
