# BullMQ fails successful jobs when it must delete a large history

**Found by** an independent test of job queues.

**How it shows.** A queue had 150,000 completed jobs when a worker started with `removeOnComplete: {count: 1000}`. Each new job ran, but ended as failed. With 60,000 it worked.

**Cause.** The script that completes a job also deletes all excess jobs. It exceeds the fixed limit on a script's work and is rolled back, so the next job meets the same history.

**Fix.** The script's commands may do four times the work, while the limit on Lua's own instructions stays. That alone was not enough: the queue's other writes conflicted with the script, and two runs exceeded the gateway's timeout.
A first attempt that has effects therefore locks its slot at 128 MiB of work, and ends there if it already has a conflict. Writes would have waited for its repeat anyway.
An operator's setting was rejected, since the default is what fails. The limit on written bytes was expected to come next, but was not reached.

**Cost.** An endless loop of commands runs four times as long, and now locks its slot if it writes. A gateway of release 0.3.0 resends a script that takes over 5 s.

**Limit.** The cleanup of 150,000 jobs took 8 s on the JVM, on four contended vCPUs. By its work for each job, the script is refused without effect from about 300,000 jobs on; that size was not run. Natively, 250,000 jobs worked with 2 GiB, and exceeded the script's memory with 512 MiB. BullMQ's `clean` works in steps, and removed 500,000 jobs in 24 s on the native executable.

**Tests.** `ScriptTest.scriptDeletesAHistoryOf150000Jobs` and `LongWriteTest.firstAttemptWithEffectsAndUnlimitedWorkLocksItsSlot`.
`ScriptTest.scriptDeletesAHistoryOf400000Jobs` is expected to fail. It imitates the commands for each job, without storing the jobs.
